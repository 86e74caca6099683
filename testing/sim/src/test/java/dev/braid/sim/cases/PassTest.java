package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group passes its stuck sub-keys. The checker sees to each sub-key's order, and to gaps. */
class PassTest {
  private final Shop shop =
      new Shop(
          3, 1, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(2)));
  private final LaneInfo root = shop.startingLanes.getFirst();
  private final List<Sent> waiting = new ArrayList<>();
  private Crew ledger;

  @ParameterizedTest(name = "{0} workers, {1} stuck orders")
  @CsvSource({"1,1", "3,1", "1,5", "3,30", "1,40"})
  void onlyTheStuckOrdersGoOnWaiting(int workers, int orders) {
    stick(workers, orders);
    shop.admin.split(root.id(), 4);
    Traffic others = shop.everyone().burst(500);
    shop.run(10);
    assertThat(others.sends()).as("by default").noneMatch(ledger::hasHandled);

    pass(true);
    awaitHandled(others);
    assertThatOnlyTheyWait(orders);

    ledger.throwOn(_ -> false);
    shop.close();
  }

  @Test
  void theyWaitThroughSealsFailoversAndRetention() {
    stick(3, 3);
    pass(true);
    for (int generation = 0; generation < 4; generation++) {
      List<LaneInfo> children = shop.admin.split(shop.openLanes().getFirst().id(), 3);
      assertThatOnlyTheyWait(3);
      shop.admin.merge(children);
      shop.cluster.nodes().forEach(it -> it.machine().losePower());
      shop.cluster.nodes().forEach(SimNode::start);
      assertThatOnlyTheyWait(3);
      awaitHandled(shop.merchant("shop").burst(50));
    }

    ledger.throwOn(_ -> false);
    shop.close();
    shop.run(5);
    assertThat(shop.cursorOf(shop.openLanes().getFirst()).slices()).hasSize(1);
  }

  @Test
  void eachIsFreedByItself() {
    stick(2, 2);
    pass(true);
    shop.admin.split(root.id(), 2);
    assertThatOnlyTheyWait(2);

    ledger.throwOn(it -> it.id().equals(waiting.getFirst().id()));

    shop.cluster.await("the second goes on", () -> ledger.hasHandled(waiting.get(3)));
    assertThat(ledger.hasHandled(waiting.get(2))).isFalse();
  }

  @Test
  void oneThatIsDeadLetteredAfterwardsIsParkedInItsLatestLane() {
    stick(2, 1);
    pass(true);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 0), Result.Done.class);
    LaneInfo latest = shop.admin.merge(shop.admin.split(root.id(), 2));
    assertThatOnlyTheyWait(1);
    int group = shop.cursorOf(root).group();

    shop.admin.call(
        new Operation.DeadLetterMessage(root.id(), group, waiting.getFirst().id()),
        Result.Done.class);
    shop.run(5);

    assertThat(waiting).noneMatch(ledger::hasHandled);
    assertThat(shop.cursorOf(root).parked()).isEmpty();
    ParkedSubKey parked = shop.cursorOf(latest).parked().getFirst();
    assertThat(parked.letters()).isEqualTo(2);
    ledger.throwOn(_ -> false);
    shop.admin.call(
        new Operation.ReleaseSubKey(latest.id(), group, parked.id(), 0), Result.Done.class);
    shop.close();
  }

  @Test
  void whatIsNotStuckInAParentStillComesFirst() {
    stick(2, 1);
    pass(true);
    Traffic backlog = shop.everyone().burst(6_000);
    shop.run(0.5);
    shop.admin.split(root.id(), 2);
    Traffic later = shop.everyone().burst(100);

    shop.cluster.await(
        "a child is read", () -> later.sends().stream().anyMatch(ledger::hasHandled));

    assertThat(backlog.sends()).allMatch(ledger::hasHandled);
  }

  @Test
  void turnedOffItPassesNoFurtherLane() {
    stick(2, 1);
    pass(true);
    List<LaneInfo> children = shop.admin.split(root.id(), 2);
    assertThatOnlyTheyWait(1);

    pass(false);
    shop.run(1);
    shop.admin.merge(children);
    Traffic others = shop.everyone().burst(100);
    shop.run(10);

    assertThat(others.sends()).noneMatch(ledger::hasHandled);
    ledger.throwOn(_ -> false);
    shop.close();
  }

  /** Only one of the first two children has the stuck order's position. */
  @ParameterizedTest(name = "{0} generations")
  @ValueSource(ints = {1, 2})
  void turnedOffItWaitsForALaneThatWasPassed(int generations) {
    stick(2, 1);
    pass(true);
    splitAll(generations);
    assertThatOnlyTheyWait(1);

    pass(false);
    Traffic others = shop.everyone().burst(100);
    shop.run(5);
    shop.cluster.nodes().forEach(it -> it.machine().losePower());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.run(20);

    assertThat(others.sends()).allMatch(Sent::isSaved).noneMatch(ledger::hasHandled);
    assertThat(shop.cursorOf(root).stuck().getFirst().passed()).isFalse();
    pass(true);
    awaitHandled(others);
    pass(false);
    ledger.throwOn(_ -> false);
    shop.close();
  }

  /** The backlog is one merchant's, so the others' ranges are finished throughout. */
  @ParameterizedTest(name = "{0} generations")
  @ValueSource(ints = {1, 2})
  void afterAnOutageTheParentsBacklogComesFirst(int generations) {
    ledger = shop.ledger(1, 10 * MILLISECOND);
    ledger.throwOn(_ -> true);
    pass(true);
    Traffic backlog = shop.merchant("shop").burst(3_000);
    shop.cluster.await("it is saved", () -> backlog.sends().stream().allMatch(Sent::isSaved));
    splitAll(generations);
    shop.run(30);
    assertThat(shop.marks("group.passed")).isPositive();
    List<MessageId> stuck =
        shop.cursorOf(root).stuck().stream().map(it -> it.failure().id()).toList();
    ledger.group.mayPass(it -> stuck.contains(it.id()));

    ledger.throwOn(_ -> false);
    shop.cluster.await("nothing is stuck", () -> shop.cursorOf(root).stuck().isEmpty());
    assertThat(backlog.sends()).anyMatch(it -> !ledger.hasHandled(it));
    Traffic later = shop.everyone().burst(200);

    awaitHandled(later);
    shop.close();
  }

  @Test
  void aSubKeyIsReleasedInAHeldLaneThatWasSealedEmpty() {
    stick(2, 2);
    pass(true);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 0), Result.Done.class);
    shop.run(3);
    int group = shop.cursorOf(root).group();
    shop.admin.call(
        new Operation.DeadLetterMessage(root.id(), group, waiting.getFirst().id()),
        Result.Done.class);
    LaneInfo empty = shop.admin.merge(shop.admin.split(root.id(), 2));
    shop.run(5);
    pass(false);
    shop.admin.split(empty.id(), 2);
    ledger.throwOn(it -> it.id().equals(waiting.getLast().id()));

    long parked = shop.cursorOf(empty).parked().getFirst().id();
    shop.admin.call(new Operation.ReleaseSubKey(empty.id(), group, parked, 0), Result.Done.class);

    shop.cluster.await("it is replayed", () -> ledger.hasHandled(waiting.getFirst()));
    ledger.throwOn(_ -> false);
    shop.close();
  }

  private void splitAll(int generations) {
    for (int i = 0; i < generations; i++) {
      shop.openLanes().forEach(it -> shop.admin.split(it.id(), 2));
      shop.run(1);
    }
  }

  /** The handler throws only on each order's first message, so it would take the later ones. */
  private void stick(int workers, int orders) {
    ledger = shop.ledger(workers, MILLISECOND);
    ledger.throwOn(
        it -> it.message().subKey().startsWith("bad") && it.message().value().length == 99);
    sendToOrders(orders, 99);
    shop.run(0.1);
  }

  private void sendToOrders(int orders, int bytes) {
    for (int i = 0; i < orders; i++) {
      waiting.add(shop.producers.getFirst().send("shop", "bad" + i, bytes));
    }
  }

  private void pass(boolean on) {
    ledger.group.mayPass(it -> it.message().subKey().startsWith("bad"));
    shop.admin.call(new Operation.PassStuck(Shop.TOPIC, "ledger", on), Result.Done.class);
  }

  private void assertThatOnlyTheyWait(int orders) {
    sendToOrders(orders, 32);
    awaitHandled(shop.everyone().burst(200));
    shop.run(3);
    assertThat(waiting).allMatch(Sent::isSaved).noneMatch(ledger::hasHandled);
  }

  private void awaitHandled(Traffic traffic) {
    shop.cluster.await(
        "the others are handled", () -> traffic.sends().stream().allMatch(ledger::hasHandled));
  }

  @Test
  void oneThatIsDeadLetteredCanBeReleasedWhileAnotherParentIsUnfinished() {
    List<LaneInfo> parents = shop.admin.split(root.id(), 2);
    LaneInfo stuck = shop.lanesOf("shop").getFirst();
    LaneInfo behind = parents.get(parents.getFirst().id() == stuck.id() ? 1 : 0);
    stick(3, 1);
    pass(true);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 0), Result.Done.class);
    ledger.workers.forEach(
        worker ->
            worker.delaying(it -> it.message().subKey().equals("slow") ? 100 * MILLISECOND : 0));
    for (int i = 0; i < 400; i++) {
      shop.producers.getFirst().send(Shop.keysIn(behind.range(), 1).getFirst(), "slow");
    }
    shop.run(1);
    LaneInfo child = shop.admin.merge(parents);
    shop.run(8);
    int group = shop.cursorOf(stuck).group();

    shop.admin.call(
        new Operation.DeadLetterMessage(stuck.id(), group, waiting.getFirst().id()),
        Result.Done.class);
    shop.run(3);
    assertThat(shop.cursorOf(child).parked()).hasSize(1);
    ledger.throwOn(_ -> false);
    long parked = shop.cursorOf(child).parked().getFirst().id();
    shop.admin.call(new Operation.ReleaseSubKey(child.id(), group, parked, 0), Result.Done.class);
    shop.run(3);

    assertThat(waiting).allMatch(ledger::hasHandled);
    assertThat(shop.cursorOf(child).waitingFor()).containsExactly(behind.id());
    shop.close();
  }

  @Test
  void attemptsGoOnRisingWhileOthersAreIsolated() {
    Map<String, List<Integer>> attempts = new TreeMap<>();
    ledger = shop.ledger(2, MILLISECOND);
    ledger.throwOn(
        it ->
            attempts
                .computeIfAbsent(it.message().subKey(), _ -> new ArrayList<>())
                .add(it.attempt()));
    sendToOrders(5, 99);
    shop.run(10);

    assertThat(attempts.values())
        .hasSize(5)
        .allSatisfy(it -> assertThat(it).hasSizeGreaterThan(3).isSorted());
  }
}
