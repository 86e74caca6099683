package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  /** No leader can come until it has testified, which it does only once it has their term. */
  @Test
  void aVouchedNodeThatMissedATermLetsTheOthersRejoin() {
    SimCluster cluster = SimCluster.start(3);
    World world = cluster.world();
    world.runFor(2 * SECOND);
    SimNode behind = cluster.leaderOf(Ids.CONTROLLER_LOG);
    behind.machine().kill();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
    world.runFor(SECOND / 10);
    List<SimNode> others = cluster.nodes().stream().filter(it -> it != behind).toList();
    others.forEach(node -> node.machine().kill());
    behind.start();
    cluster.admin().vouch(behind);
    cluster.await("it has rejoined", () -> hasRejoined(behind));

    others.forEach(SimNode::start);

    assertThat(
            world.runUntil(
                () -> others.stream().anyMatch(it -> it.leads(Ids.CONTROLLER_LOG)), 4 * SECOND))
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
