package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.lane.Parking;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A group with a dead-letter topic. The checker sees to order, gaps and IDs in every test. */
class DeadLetterTest {
  private static final String DEAD_LETTERS = "orders.dead";

  private final Shop shop = Shop.byHand(6, 1);
  private final Crew ledger = shop.ledger(3, MILLISECOND);
  private final Traffic others = shop.everyone().at(200);

  @Test
  void aSubKeyIsParkedThroughSealsAndFailoversAndThenReplayedInOrderToItsGroupAlone() {
    Crew fraud = shop.crew("fraud", GroupSettings.DEFAULT).hire(1, MILLISECOND / 10);
    deadLetterAfter(4);
    Sent poison = shop.producers.getFirst().send("shop", "bad");
    ledger.rejectOn(delivery -> delivery.id().equals(poison.id()));
    shop.run(0.1);
    Traffic order = shop.merchant("shop").ofOneOrder("bad").at(50);
    shop.run(5);
    List<LaneInfo> children = shop.admin.split(shop.startingLanes.getFirst().id(), 3);
    shop.run(2);
    shop.admin.split(shop.admin.openLanes(DEAD_LETTERS).getFirst().id(), 2);
    shop.run(2);
    LaneInfo merged = shop.admin.merge(children);
    shop.run(2);
    SimNode leader = shop.cluster.leaderOf(merged.log());
    leader.machine().losePower();
    shop.run(3);
    leader.start();
    shop.run(5);

    assertThat(order.sends()).noneMatch(ledger::hasHandled);
    assertThat(others.sends().subList(0, others.count() - 50)).allMatch(ledger::hasHandled);
    assertThat(parked().letters()).isGreaterThan(order.count() - 100);
    int seenByFraud = fraud.group.redeliveries();
    ledger.throwOn(_ -> false);
    release(0);
    shop.run(3);
    shop.close();

    assertThat(shop.cursorOf(merged).parked()).isEmpty();
    assertThat(fraud.group.redeliveries()).isEqualTo(seenByFraud);
  }

  /** The two leaders have nothing else to say to each other, and an append is retried every 3 s. */
  @Test
  void aConnectionThatDiesSilentlyBetweenTheTwoLeadersIsReplaced() {
    deadLetterAfter(2);
    List<Integer> apart = logsWhoseLeadersShareNone();
    shop.admin.move(lane().id(), apart.getFirst());
    LaneInfo letters =
        shop.admin.move(shop.admin.openLanes(DEAD_LETTERS).getFirst().id(), apart.getLast());
    parkOrder(1);
    shop.run(3);
    shop.world
        .network()
        .blackHole(
            shop.cluster.leaderOf(lane().log()).machine(),
            shop.cluster.leaderOf(letters.log()).machine());
    shop.producers.getFirst().send("shop", "bad");

    shop.cluster.await("the second is a dead letter", () -> parked().letters() == 2);
  }

  @Test
  void aDeadLetterSaysWhereItCameFrom() {
    deadLetterAfter(2);
    Sent poison = parkOrder(1).getFirst();

    List<Delivery> letters = shop.admin.read(shop.admin.openLanes(DEAD_LETTERS).getFirst().id());
    assertThat(letters).hasSize(1);
    Map<String, String> headers = new TreeMap<>();
    letters
        .getFirst()
        .message()
        .headers()
        .forEach((name, value) -> headers.put(name, new String(value, UTF_8)));
    assertThat(letters.getFirst().message().value()).isEqualTo(poison.message().value());
    assertThat(headers)
        .containsEntry("braid.dead-letter.id", poison.id().toString())
        .containsEntry("braid.dead-letter.topic", Shop.TOPIC)
        .containsEntry("braid.dead-letter.group", "ledger")
        .containsEntry(
            "braid.dead-letter.error", PoisonMessageException.class.getName() + ": rejected");
    assertThat(shop.admin.call(new Operation.DeleteTopic(DEAD_LETTERS)))
        .isInstanceOf(Result.Failed.class);
  }

  @Test
  void anOutageOfTheDatabaseDeadLettersNothing() {
    deadLetterAfter(2);
    shop.run(2);
    ledger.throwOn(_ -> true);
    shop.run(60);
    ledger.throwOn(_ -> false);
    shop.run(1);
    shop.close();

    assertThat(shop.marks("group.parked")).isZero();
  }

  /** It has an old version of the code, say, and so fails some messages and not others. */
  @Test
  void aMessageThatOnlyOneWorkerRejectsIsNotDeadLettered() {
    deadLetterAfter(2);
    shop.run(2);
    ledger
        .readerOf(shop.startingLanes.getFirst())
        .accepting(it -> it.offset() % 50 != 0)
        .throwing(_ -> new PoisonMessageException("unknown kind"));
    shop.run(20);
    shop.close();

    assertThat(shop.marks("group.failure_isolated")).isPositive();
    assertThat(shop.marks("group.parked")).isZero();
  }

  @Test
  void progressWaitsForTheDeadLetterToBeAcknowledged() {
    deadLetterAfter(2);
    LaneInfo parent = lane();
    List<SimNode> stopped = stopTheLogOf(moveApart(shop.admin.openLanes(DEAD_LETTERS).getFirst()));
    ledger.rejectOn(delivery -> delivery.message().subKey().equals("bad"));
    shop.producers.getFirst().send("shop", "bad");
    shop.cluster.await("it is parked", () -> !shop.cursorOf(parent).parked().isEmpty());
    shop.run(10);
    assertThat(shop.cursorOf(parent).parked().getFirst().letters()).isZero();
    assertThat(shop.cursorOf(parent).parked().getFirst().offset())
        .isLessThan(shop.cursorOf(parent).slices().getFirst().offset() - 1_000);

    stopped.forEach(SimNode::start);
    shop.cluster.await(
        "it is stored", () -> shop.cursorOf(parent).parked().getFirst().letters() == 1);
    ledger.throwOn(_ -> false);
    release(0);
    shop.close();
  }

  /** A child takes a parent that is gone as finished, with nothing parked. */
  @Test
  void aParentIsNotRetiredWhileItsChildHasYetToInherit() {
    deadLetterAfter(2);
    parkOrder(1);
    others.stop();
    ledger.workers.forEach(worker -> worker.setPaused(true));
    shop.run(1);
    shop.everyone().burst(1);
    TopicSettings brief =
        TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1));
    shop.admin.call(new Operation.AlterTopic(Shop.TOPIC, brief), Result.Done.class);
    List<SimNode> stopped = stopTheLogOf(moveApart(lane()));
    ledger.throwOn(_ -> false);
    ledger.workers.forEach(worker -> worker.setPaused(false));
    shop.run(600);
    assertThat(shop.marks("lane.trimmed")).isPositive();
    assertThat(shop.marks("lane.retired")).isZero();

    stopped.forEach(SimNode::start);
    shop.cluster.await("the parent is retired", () -> shop.marks("lane.retired") > 0);
    shop.producers.getFirst().send("shop", "bad");
    release(0);
    shop.close();
  }

  @Test
  void aTopicThatWouldDropDeadLettersIsRefused() {
    TopicSettings forEver = TopicSettings.DEFAULT.withRetention(Duration.ofMillis(Long.MAX_VALUE));
    var choose = new Operation.SetDeadLetters(Shop.TOPIC, "ledger", DEAD_LETTERS, 2);
    shop.admin.createTopic(DEAD_LETTERS, 1, TopicSettings.DEFAULT);
    assertThat(shop.admin.call(choose)).asString().contains("INVALID", "retention");

    shop.admin.call(new Operation.AlterTopic(DEAD_LETTERS, forEver.withRetentionBytes(1 << 20)));
    assertThat(shop.admin.call(choose)).asString().contains("INVALID", "retention");

    shop.admin.call(new Operation.AlterTopic(DEAD_LETTERS, forEver));
    shop.admin.call(choose, Result.Done.class);
  }

  @Test
  void aDeadLetterThatFailsAgainIsParkedAgainAndCanBeDiscarded() {
    deadLetterAfter(3);
    List<Sent> order = parkOrder(3);
    ledger.rejectOn(delivery -> delivery.id().equals(order.get(1).id()));
    release(0);
    shop.run(20);

    assertThat(order).map(ledger::hasHandled).containsExactly(true, false, false);
    assertThat(parked().state()).isEqualTo(ParkedSubKey.State.PARKED);
    assertThat(parked().replayed()).isEqualTo(1);
    ledger.group.maySkip(order.get(1).id());
    release(2);
    shop.close();
    assertThat(order).map(ledger::hasHandled).containsExactly(true, false, true);
  }

  @Test
  void aReleaseThatCannotDiscardWhatItAsksIsRefused() {
    deadLetterAfter(2);
    parkOrder(3);
    ledger.throwOn(delivery -> delivery.message().subKey().equals("bad"));
    long lane = lane().id();
    var beyond = new Operation.ReleaseSubKey(lane, cursor().group(), parked().id(), 4);
    var tooLate = new Operation.ReleaseSubKey(lane, cursor().group(), parked().id(), 2);

    assertThat(shop.admin.call(beyond)).asString().contains("INVALID", "only 3");
    release(1);
    release(1);
    assertThat(shop.admin.call(tooLate)).asString().contains("INVALID", "released already");
  }

  @Test
  void aDeadLetterThatRetentionHasDeletedStopsTheReplay() {
    deadLetterAfter(2);
    parkOrder(2);
    shop.admin.call(
        new Operation.AlterTopic(
            DEAD_LETTERS, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(1))),
        Result.Done.class);
    shop.run(20);
    Sent later = shop.producers.getFirst().send("shop", "bad");
    ledger.throwOn(_ -> false);
    release(0);
    shop.run(40);

    assertThat(ledger.hasHandled(later)).isFalse();
    assertThat(parked().state()).isEqualTo(ParkedSubKey.State.PARKED);
    assertThat(parked().error()).contains("dead letter 0 is no longer");
  }

  @Test
  void atTheCapAMessageWaitsUntilASubKeyIsReleased() {
    deadLetterAfter(2);
    ledger.rejectOn(delivery -> delivery.message().subKey().startsWith("bad"));
    for (int i = 0; i <= Parking.MAX_SUB_KEYS; i++) {
      shop.producers.getFirst().send("shop", "bad" + i);
      shop.run(0.5);
    }
    shop.run(20);
    assertThat(cursor().parked()).hasSize(Parking.MAX_SUB_KEYS);
    assertThat(cursor().stuck()).hasSize(1);

    SubKey first = parked().subKey();
    ledger.rejectOn(
        delivery ->
            delivery.message().subKey().startsWith("bad")
                && !SubKey.of(delivery.message()).equals(first));
    release(0);
    shop.run(20);
    assertThat(cursor().parked())
        .hasSize(Parking.MAX_SUB_KEYS)
        .noneMatch(it -> it.subKey().equals(first));
    assertThat(cursor().stuck()).isEmpty();
  }

  @Test
  void anOperatorDeadLettersByHandAndASeekReadsTheOriginalsAgain() {
    deadLetterAfter(DeadLetterPolicy.MANUAL);
    Sent poison = shop.producers.getFirst().send("shop", "bad");
    ledger.throwOn(delivery -> delivery.id().equals(poison.id()));
    shop.run(20);
    assertThat(cursor().parked()).isEmpty();
    shop.admin.call(
        new Operation.DeadLetterMessage(lane().id(), cursor().group(), poison.id()),
        Result.Done.class);
    others.stop();
    shop.run(2);
    assertThat(parked().letters()).isEqualTo(1);

    ledger.throwOn(_ -> false);
    ledger.group.forget();
    shop.admin.call(
        new Operation.SeekGroup(Shop.TOPIC, "ledger", GroupSettings.BEGINNING), Result.Done.class);
    shop.close();
    assertThat(cursor().parked()).isEmpty();
    assertThat(shop.admin.view().groups().getFirst().deadLetters()).isPresent();
  }

  /** The handler ignores one kind of message, for which it needs no database. */
  @Test
  void anOutageThatSparesSomeMessagesDeadLettersNothing() {
    failForAWhile(delivery -> delivery.id().counter() % 5 != 0);
  }

  @Test
  void anOutageThatSparesMostMessagesDeadLettersNothing() {
    failForAWhile(delivery -> delivery.id().counter() % 5 == 0);
  }

  @Test
  void aRejectionCountsWhenAStageHasWrappedIt() {
    deadLetterAfter(2);
    ledger.throwOn(delivery -> delivery.message().subKey().equals("bad"));
    ledger.workers.forEach(
        it -> it.throwing(_ -> new CompletionException(new PoisonMessageException("rejected"))));
    shop.producers.getFirst().send("shop", "bad");

    shop.cluster.await("it is parked", () -> !cursor().parked().isEmpty());
  }

  /** An outage is no second opinion. */
  @Test
  void oneWorkersRejectionsInAnOutageDeadLetterNothing() {
    ledger.workers.getFirst().throwing(_ -> new PoisonMessageException("unknown kind"));
    failForAWhile(_ -> true);
  }

  /** It has a new ID each time, but is no second worker. */
  @Test
  void aLoneWorkerThatRejectsEverythingDeadLettersNothingAcrossRestarts() {
    deadLetterAfter(2);
    ledger.workers.forEach(SimWorker::leave);
    shop.run(1);
    ledger.rejectOn(_ -> true);
    for (int i = 0; i < 3; i++) {
      ledger.hire(1, MILLISECOND);
      shop.run(3);
      ledger.workers.getLast().leave();
      shop.run(0.5);
    }

    assertThat(shop.marks("group.parked")).isZero();
  }

  private void failForAWhile(Predicate<Delivery> needsDatabase) {
    deadLetterAfter(3);
    shop.run(2);
    ledger.throwOn(needsDatabase);
    shop.run(30);
    ledger.throwOn(_ -> false);
    shop.run(1);
    shop.close();

    assertThat(shop.marks("group.parked")).isZero();
  }

  private void deadLetterAfter(int attempts) {
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", DEAD_LETTERS, attempts),
        Result.Done.class);
  }

  /** Sends so many messages of one order, and waits until all are dead letters. */
  private List<Sent> parkOrder(int messages) {
    ledger.rejectOn(delivery -> delivery.message().subKey().equals("bad"));
    List<Sent> order = shop.merchant("shop").ofOneOrder("bad").burst(messages).sends();
    shop.cluster.await(
        "they are dead letters",
        () -> cursor().parked().stream().anyMatch(it -> it.letters() == messages));
    return order;
  }

  /** Moves a lane to a log that can be stopped without stopping the starting lane's. */
  private LaneInfo moveApart(LaneInfo lane) {
    int apart =
        shop.admin.view().logs().stream()
            .skip(1)
            .map(LogInfo::id)
            .filter(log -> nodesOnlyIn(log).size() >= 2)
            .findFirst()
            .orElseThrow();
    return lane.log() == apart ? lane : shop.admin.move(lane.id(), apart);
  }

  /** Neither is led by the controller's leader, which hears from every node. */
  private List<Integer> logsWhoseLeadersShareNone() {
    List<LogInfo> logs = shop.admin.view().logs();
    List<LogInfo> others =
        logs.stream().filter(log -> log.leader() != logs.getFirst().leader()).toList();
    return others.stream()
        .flatMap(one -> others.stream().map(other -> List.of(one, other)))
        .filter(
            pair ->
                logs.stream()
                    .noneMatch(log -> pair.stream().allMatch(it -> hasVoter(log, it.leader()))))
        .findFirst()
        .orElseThrow()
        .stream()
        .map(LogInfo::id)
        .toList();
  }

  private static boolean hasVoter(LogInfo log, int node) {
    return log.voters().stream().anyMatch(voter -> voter.node() == node);
  }

  private List<SimNode> stopTheLogOf(LaneInfo lane) {
    List<SimNode> nodes = nodesOnlyIn(lane.log());
    shop.run(1);
    nodes.forEach(node -> node.machine().losePower());
    return nodes;
  }

  private List<SimNode> nodesOnlyIn(int log) {
    List<LogInfo> logs = shop.admin.view().logs();
    List<Integer> needed =
        logs.get(shop.startingLanes.getFirst().log()).voters().stream()
            .map(ReplicaId::node)
            .toList();
    return logs.get(log).voters().stream()
        .map(ReplicaId::node)
        .filter(node -> !needed.contains(node))
        .map(node -> shop.cluster.nodes().get(node - 1))
        .toList();
  }

  private void release(long from) {
    shop.admin.call(
        new Operation.ReleaseSubKey(lane().id(), cursor().group(), parked().id(), from),
        Result.Done.class);
  }

  private LaneInfo lane() {
    return shop.openLanes().getFirst();
  }

  private NodeReport.OfCursor cursor() {
    return shop.cursorOf(lane());
  }

  private ParkedSubKey parked() {
    return cursor().parked().getFirst();
  }
}
