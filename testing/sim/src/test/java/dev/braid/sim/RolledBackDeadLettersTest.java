package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey.State;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log loses its count of a sub-key's dead letters with two disks, and their topic keeps them. */
@ParameterizedClass(name = "in format {0}")
@ValueSource(ints = {Format.FIRST_ROLLING, 5, Format.CURRENT})
class RolledBackDeadLettersTest {
  private static final List<Integer> ROLLED_BACK = List.of(1, 2, 3);
  private static final List<Integer> INTACT = List.of(5, 6);

  private final boolean stamped;
  private final SimCluster cluster;
  private final SimAdmin admin;
  private final List<MessageId> handled = new ArrayList<>();
  private SimGroup group;
  private List<SimWorker> workers;

  RolledBackDeadLettersTest(int format) {
    stamped = format >= HistoryStamps.FORMAT;
    cluster = SimCluster.launch(World.scripted(), 6, 1, Tuning.DEFAULT, format);
    admin = cluster.admin();
  }

  @ParameterizedTest(name = "{0} were parked after the snapshots")
  @ValueSource(ints = {0, 3, 8})
  void whatIsSavedAfterTheRollbackIsReplayed(int forgotten) {
    assertThatLaterMessagesAreReplayed(forgotten, () -> {});
  }

  @ParameterizedTest(name = "{0} were parked after the snapshots")
  @ValueSource(ints = {3, 8})
  void soItIsOnceTheLettersLaneHasForgottenTheirNumbers(int forgotten) {
    assertThatLaterMessagesAreReplayed(forgotten, () -> cluster.world().runFor(400 * SECOND));
  }

  @Test
  void soItIsOnceTheLettersLaneHasMoved() {
    assertThatLaterMessagesAreReplayed(3, () -> moveTo("dead", ROLLED_BACK));
  }

  @Test
  void soItIsIfOnlyTheLettersLogWentBack() {
    parkAndGoBack(INTACT, ROLLED_BACK, 3);
    List<Sent> later = park(5);

    assertThatAReleaseEndsWith(later);
    assertThat(handled).hasSize(1 + 3 + 5);
  }

  /** The last true letter is of the lane's parent, so only stamps say where to read on. */
  @Test
  void aReplayThatCannotReadTheLaneStopsWithAnErrorUntilASeek() {
    parkTheFirst(INTACT, INTACT);
    LaneInfo lane = moveTo("orders", ROLLED_BACK);
    goBackOver(3);
    List<Sent> later = park(5);

    if (stamped) {
      assertThatAReleaseEndsWith(later);
      assertThat(handled).hasSize(1 + 5);
      return;
    }
    release(lane);
    cluster.await(
        "it is parked again",
        () -> cursorOf(lane).parked().stream().allMatch(it -> it.state() == State.PARKED));

    assertThat(handled).hasSize(1);
    assertThat(cursorOf(lane).parked().getFirst().error()).startsWith("dead letter 1 is no longer");

    admin.call(
        new Operation.SeekGroup("orders", "ledger", GroupSettings.BEGINNING), Result.Done.class);
    group.startAfresh();
    cluster.await("all is handled", () -> later.stream().allMatch(it -> handled.contains(it.id())));
  }

  @Test
  void soItIsIfTheMessagesLaneMovesBeforeTheRelease() {
    cluster.awaitWhole();
    admin.call(new Operation.RaiseFormat(Format.CURRENT), Result.Done.class);
    parkAndGoBack(ROLLED_BACK, INTACT, 3);
    List<Sent> later = park(5);
    moveTo("orders", INTACT);
    cluster.world().runFor(10 * SECOND);

    assertThatAReleaseEndsWith(later);
  }

  /** The child has inherited the sub-key already, with no word of the parent's later letters. */
  @Test
  void soItIsIfTheLaneHadMovedInTheLostHistory() {
    cluster.awaitWhole();
    admin.call(new Operation.RaiseFormat(Format.CURRENT), Result.Done.class);
    parkTheFirst(ROLLED_BACK, INTACT);
    LaneInfo parent = admin.openLanes("orders").getFirst();
    SimProducer stale = cluster.producer("orders");
    Rollback rollback = new Rollback(cluster);
    moveTo("orders", INTACT);
    cluster.world().runFor(5 * SECOND);
    var machines = cluster.nodes().stream().map(SimNode::machine).toList();
    cluster.world().network().partition(machines.subList(0, 3), machines.subList(3, 6));
    rollback.goBack();
    List<Sent> later = Stream.generate(() -> stale.send("shop", "bad")).limit(5).toList();
    cluster.world().runFor(10 * SECOND);
    cluster.world().network().heal();
    cluster.awaitWhole();
    cluster.world().runFor(15 * SECOND);

    assertThat(cursorOf(parent).parked()).hasSize(1);
    release(parent);
    cluster.await("the parent's replay has ended", () -> cursorOf(parent).parked().isEmpty());
    assertThatAReleaseEndsWith(later);
  }

  private void assertThatLaterMessagesAreReplayed(int forgotten, Runnable afterTheRollback) {
    parkAndGoBack(ROLLED_BACK, INTACT, forgotten);
    afterTheRollback.run();

    assertThatAReleaseEndsWith(park(5));
    assertThat(handled).hasSize(1 + 5);
  }

  private void parkAndGoBack(List<Integer> ofMessages, List<Integer> ofLetters, int forgotten) {
    parkTheFirst(ofMessages, ofLetters);
    goBackOver(forgotten);
  }

  private void parkTheFirst(List<Integer> ofMessages, List<Integer> ofLetters) {
    cluster.awaitWhole();
    admin.createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    group = cluster.group("orders", "ledger");
    admin.call(new Operation.SetDeadLetters("orders", "ledger", "dead", 2), Result.Done.class);
    LaneInfo lane = moveTo("orders", ofMessages);
    moveTo("dead", ofLetters);
    group.startAfresh(); // The checker does not know that the forgotten ones may be lost.
    workers = Stream.generate(() -> cluster.worker(group)).limit(3).toList();
    workers.forEach(it -> it.accepting(delivery -> delivery.message().subKey().isEmpty()));
    workers.forEach(it -> it.throwing(_ -> new PoisonMessageException("bad")));
    SimProducer first = cluster.producer("orders");
    first.send("shop", "bad");
    for (int i = 0; i < 100; i++) { // A worker that handles nothing is not believed.
      first.send("other" + i, "");
      cluster.world().runFor(SECOND / 10);
    }
    assertThat(cursorOf(lane).parked()).hasSize(1);
  }

  private void goBackOver(int forgotten) {
    Rollback rollback = new Rollback(cluster);
    park(forgotten);
    rollback.goBack();
    cluster.awaitWhole();
  }

  private void assertThatAReleaseEndsWith(List<Sent> later) {
    LaneInfo lane = admin.openLanes("orders").getFirst();
    assertThat(later).allMatch(Sent::isSaved);
    release(lane);
    cluster.await("the replay has ended", () -> cursorOf(lane).parked().isEmpty());

    assertThat(cluster.readAll()).containsAll(later);
    assertThat(later).allMatch(it -> handled.contains(it.id()));
    assertThat(handled).containsSubsequence(later.stream().map(Sent::id).toList());
  }

  private void release(LaneInfo lane) {
    workers.forEach(it -> it.accepting(delivery -> handled.add(delivery.id())));
    NodeReport.OfCursor cursor = cursorOf(lane);
    admin.call(
        new Operation.ReleaseSubKey(lane.id(), cursor.group(), cursor.parked().getFirst().id(), 0),
        Result.Done.class);
  }

  private List<Sent> park(int count) {
    SimProducer producer = cluster.producer("orders");
    List<Sent> sends = Stream.generate(() -> producer.send("shop", "bad")).limit(count).toList();
    cluster.world().runFor(10 * SECOND);
    return sends;
  }

  private LaneInfo moveTo(String topic, List<Integer> voters) {
    return Rollback.moveTo(admin, topic, voters);
  }

  private NodeReport.OfCursor cursorOf(LaneInfo lane) {
    return cluster.leaderOf(lane.log()).broker().report().lanes().stream()
        .filter(it -> it.lane() == lane.id())
        .flatMap(it -> it.cursors().stream())
        .findFirst()
        .orElseThrow();
  }
}
