package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster restarts, and one of the controller's replicas is cut off as soon as it rejoins. */
class MissedFirstTermTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void itsNodeLearnsOfTheNewTermOnceItIsBack(int seed) {
    World world = World.scripted(seed);
    SimCluster cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    world.runFor(2 * SECOND);
    SimNode late = cluster.nodes().get(seed % 3);
    cluster.nodes().forEach(node -> node.machine().kill());
    cluster.nodes().forEach(SimNode::start);
    cluster
        .aim()
        .atPeerFrame(_ -> cluster.nodes().stream().allMatch(MissedFirstTermTest::hasRejoined))
        .then(_ -> cutOff(cluster, late));
    world.runFor(2 * SECOND);
    long version = cluster.leaderOf(Ids.CONTROLLER_LOG).broker().view().version();

    world.network().heal();

    assertThat(world.runUntil(() -> late.broker().view().version() >= version, 3 * SECOND))
        .isTrue();
  }

  private static void cutOff(SimCluster cluster, SimNode node) {
    cluster.world().network().isolate(node.machine());
    cluster.nodes().forEach(it -> cluster.world().network().reset(it.machine(), node.machine()));
  }

  private static boolean hasRejoined(SimNode node) {
    return node.broker().report().replicas().stream()
        .anyMatch(it -> it.log() == Ids.CONTROLLER_LOG && it.role() == Role.FOLLOWER);
  }
}
