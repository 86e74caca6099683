package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log loses its count of a sub-key's dead letters with two disks, and their topic keeps them. */
class RolledBackDeadLettersTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 6, 1, Tuning.DEFAULT);
  private final SimAdmin admin = cluster.admin();
  private final List<MessageId> handled = new ArrayList<>();

  @ParameterizedTest(name = "{0} were parked after the snapshots")
  @ValueSource(ints = {0, 3})
  @KnownBug(value = "dead-letters-after-a-rollback", cases = "3")
  void whatIsSavedAfterTheRollbackIsReplayed(int forgotten) {
    cluster.awaitWhole();
    admin.createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimGroup group = cluster.group("orders", "ledger");
    admin.call(new Operation.SetDeadLetters("orders", "ledger", "dead", 2), Result.Done.class);
    LaneInfo lane = moveTo("orders", nodes -> nodes.containsAll(List.of(1, 2, 3)));
    moveTo("dead", nodes -> nodes.containsAll(List.of(5, 6)));
    group.startAfresh(); // The checker does not know that the forgotten ones may be lost.
    List<SimWorker> workers = Stream.generate(() -> cluster.worker(group)).limit(3).toList();
    workers.forEach(it -> it.accepting(delivery -> delivery.message().subKey().isEmpty()));
    workers.forEach(it -> it.throwing(_ -> new PoisonMessageException("bad")));
    SimProducer first = cluster.producer("orders");
    first.send("shop", "bad");
    for (int i = 0; i < 100; i++) { // A worker that handles nothing is not believed.
      first.send("other" + i, "");
      cluster.world().runFor(SECOND / 10);
    }
    assertThat(cursorOf(lane).parked()).hasSize(1);
    Rollback rollback = new Rollback(cluster);
    park(forgotten);
    rollback.goBack();
    cluster.awaitWhole();

    List<Sent> later = park(5);
    assertThat(later).allMatch(Sent::isSaved);
    workers.forEach(it -> it.accepting(delivery -> handled.add(delivery.id())));
    NodeReport.OfCursor cursor = cursorOf(lane);
    admin.call(
        new Operation.ReleaseSubKey(lane.id(), cursor.group(), cursor.parked().getFirst().id(), 0),
        Result.Done.class);
    cluster.await("the replay has ended", () -> cursorOf(lane).parked().isEmpty());

    assertThat(cluster.readAll()).containsAll(later);
    assertThat(later).allMatch(it -> handled.contains(it.id()));
  }

  private List<Sent> park(int count) {
    SimProducer producer = cluster.producer("orders");
    List<Sent> sends = Stream.generate(() -> producer.send("shop", "bad")).limit(count).toList();
    cluster.world().runFor(10 * SECOND);
    return sends;
  }

  private LaneInfo moveTo(String topic, Predicate<List<Integer>> voters) {
    int log =
        admin.view().logs().stream()
            .skip(1)
            .filter(it -> voters.test(it.voters().stream().map(ReplicaId::node).toList()))
            .findFirst()
            .orElseThrow()
            .id();
    LaneInfo lane = admin.openLanes(topic).getFirst();
    return lane.log() == log ? lane : admin.move(lane.id(), log);
  }

  private NodeReport.OfCursor cursorOf(LaneInfo lane) {
    return cluster.leaderOf(lane.log()).broker().report().lanes().stream()
        .filter(it -> it.lane() == lane.id())
        .flatMap(it -> it.cursors().stream())
        .findFirst()
        .orElseThrow();
  }
}
