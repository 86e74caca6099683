package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A node is cut off, and a second machine is started on a snapshot of its disk. Both have the same
 * incarnation. A partition then leaves each of them beside one of the other nodes.
 */
class ClonedDiskTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();

  @ParameterizedTest(name = "node {0} is cloned, and the original survives: {1}")
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void onlyOneCopyActsAsTheNode(int id, boolean keepOriginal) {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    long lane = cluster.admin().openLanes(TOPIC).getFirst().id();
    SimProducer left = cluster.producer(TOPIC);
    SimProducer right = cluster.producer(TOPIC);
    SimNode original = cluster.nodes().get(id - 1);
    List<Machine> others =
        cluster.nodes().stream().filter(it -> it != original).map(SimNode::machine).toList();
    world.network().isolate(original.machine());
    SimNode clone = cluster.replace(original);
    clone.machine().kill();
    clone.machine().disk().restore(original.machine().disk().backUp());
    clone.start();
    cluster.awaitWhole();

    world.network().heal();
    world
        .network()
        .partition(
            List.of(others.getFirst(), original.machine(), left.machine()),
            List.of(others.getLast(), clone.machine(), right.machine()));
    world.runFor(10 * SECOND);
    List<Sent> sends =
        Stream.of(left, right)
            .flatMap(producer -> Stream.generate(() -> producer.send("m", "")).limit(20))
            .toList();
    world.runFor(10 * SECOND);
    assertThat(sends.subList(0, 20)).as("beside the original").noneMatch(Sent::isSaved);
    assertThat(sends.subList(20, 40)).as("beside the clone").allMatch(Sent::isSaved);

    (keepOriginal ? clone : original).destroy();
    cluster.reinstate(keepOriginal ? original : clone);
    world.network().heal();
    cluster.awaitWhole();
    cluster.finish();
    assertThat(cluster.admin().read(lane)).hasSameSizeAs(sends);
  }

  /** The copy's inquiries never end, since the answers go to the live node. */
  @Test
  void aCopyBesideTheLiveNodeHoldsUpNoRepair() {
    SimNode original = cluster.nodes().getLast();
    world.runFor(5 * SECOND);
    SimNode clone = cluster.replace(original);
    clone.machine().kill();
    clone.machine().disk().restore(original.machine().disk().backUp());
    clone.start();
    cluster.reinstate(original);
    world.runFor(10 * SECOND);

    cluster.nodes().get(1).destroy();
    cluster.addNode();

    cluster.awaitWhole();
  }
}
