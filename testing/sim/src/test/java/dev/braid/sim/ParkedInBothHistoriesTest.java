package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lane with a parked sub-key is sealed, and goes back. Each history then adds dead letters. */
class ParkedInBothHistoriesTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 7, 1, Tuning.DEFAULT);
  private final SimAdmin admin = cluster.admin();
  private final List<MessageId> saved = new ArrayList<>();
  private final List<MessageId> handled = new ArrayList<>();
  private boolean mended;

  @ParameterizedTest(name = "with {0} messages in one and {1} in the other")
  @CsvSource({"3, 1", "1, 3", "0, 0"})
  void aMergeOfTwoHeirsReplaysTheMessagesOfBoth(int before, int after) {
    diverge(before, lane -> admin.split(lane.id(), 2), after);
    save(1);

    long merged = admin.laneOf("orders", "shop", "bad").id();
    release(releases().stream().filter(it -> it.lane() == merged).findFirst().orElseThrow());
    List<MessageId> ofOneRelease = List.copyOf(handled);
    releases().forEach(this::release);

    assertThat(handled).as("after every release").containsAll(saved);
    assertThat(releases()).isEmpty();
    assertThat(ofOneRelease)
        .containsExactlyInAnyOrderElementsOf(saved)
        .startsWith(saved.getFirst())
        .endsWith(saved.getLast());
  }

  /** One leader then saves messages of both, to which each gives the same numbers. */
  @Test
  void anHeirThatMovesToTheLogThatWentBackLosesNothing() {
    diverge(1, _ -> {}, 3);
    Rollback.moveTo(admin, "orders", List.of(1, 2, 3));
    save(1);

    releases().forEach(this::release);

    assertThat(handled).as("after every release").containsAll(saved);
  }

  private void diverge(int before, Consumer<LaneInfo> onceBack, int after) {
    LaneInfo lane = park();
    Rollback rollback = new Rollback(cluster);
    Rollback.moveTo(admin, "orders", List.of(5, 6));
    save(before);
    List<SimNode> others = List.copyOf(cluster.nodes().subList(3, 7));
    others.forEach(it -> it.machine().losePower());
    rollback.goBack();
    run(8);
    onceBack.accept(lane);
    save(after);
    others.forEach(SimNode::start);
    run(30);
  }

  private void release(Operation release) {
    mended = true;
    admin.call(release, Result.Done.class);
    run(5);
  }

  private LaneInfo park() {
    cluster.awaitWhole();
    admin.createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimGroup group = cluster.group("orders", "ledger");
    group.startAfresh(); // The checker does not know that two histories have no order.
    admin.call(new Operation.SetDeadLetters("orders", "ledger", "dead", 2), Result.Done.class);
    Rollback.moveTo(admin, "dead", List.of(5, 6));
    LaneInfo lane = Rollback.moveTo(admin, "orders", List.of(1, 2, 3));
    for (int i = 0; i < 2; i++) {
      cluster
          .worker(group)
          .accepting(it -> mended && handled.add(it.id()))
          .throwing(_ -> new PoisonMessageException("bad"));
    }
    save(2);
    assertThat(releases()).hasSize(1);
    return lane;
  }

  private void save(int count) {
    SimProducer producer = cluster.producer("orders");
    for (int i = 0; i < count; i++) {
      var sent = producer.send("shop", "bad");
      saved.add(sent.id());
      cluster.await("it is saved", sent::isSaved);
    }
    producer.crash();
    run(5);
  }

  private List<Operation.ReleaseSubKey> releases() {
    List<Operation.ReleaseSubKey> releases = new ArrayList<>();
    for (SimNode node : cluster.nodes()) {
      for (NodeReport.OfLane led : node.broker().report().lanes()) {
        for (NodeReport.OfCursor cursor : led.cursors()) {
          cursor.parked().stream()
              .map(it -> new Operation.ReleaseSubKey(led.lane(), cursor.group(), it.id(), 0))
              .forEach(releases::add);
        }
      }
    }
    return releases;
  }

  private void run(int seconds) {
    cluster.world().runFor(seconds * SECOND);
  }
}
