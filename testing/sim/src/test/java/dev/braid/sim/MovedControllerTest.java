package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two replicas of the controller, on nodes that are not seeds, restart on their own disks at new
 * addresses. Each must hear from the other before it takes part, but its saved directory has the
 * old address, and the controller cannot commit a new one without them. So other nodes pass them
 * on.
 */
class MovedControllerTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();

  @ParameterizedTest(name = "{0} of the two have a new address")
  @ValueSource(ints = {0, 1, 2})
  void theControllerRestartsWhenItsReplicasHaveMoved(int moved) {
    for (int i = 0; i < 4; i++) {
      cluster.addNode(); // These are not seeds.
    }
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 7, TopicSettings.DEFAULT);
    // An outage of over 30 s moves a seed's replicas for good, as a drain does.
    for (SimNode seed : List.copyOf(cluster.nodes().subList(0, 2))) {
      seed.machine().kill();
      world.runFor(60 * SECOND);
      seed.start();
      cluster.awaitWhole();
      world.runFor(30 * SECOND);
    }
    cluster.awaitWhole();
    LogInfo controller = cluster.admin().view().logs().get(Ids.CONTROLLER_LOG);
    List<SimNode> strangers =
        controller.voters().stream()
            .map(ReplicaId::node)
            .filter(id -> id > 3)
            .map(id -> cluster.nodes().get(id - 1))
            .toList();
    assertThat(strangers).hasSize(2);

    strangers.forEach(node -> node.machine().kill());
    world.runFor(5 * SECOND);
    for (int i = 0; i < strangers.size(); i++) {
      restart(strangers.get(i), i < moved);
    }
    world.runFor(600 * SECOND);

    assertThat(cluster.nodes()).allMatch(SimNode::isRunning);
    assertThat(cluster.admin().call(new Operation.DescribeCluster(true)))
        .as(
            "ten minutes later, with %s",
            cluster.nodes().stream()
                .flatMap(node -> node.broker().report().replicas().stream())
                .filter(it -> !it.detail().isEmpty())
                .map(it -> "log " + it.log() + " " + it.detail())
                .toList())
        .isInstanceOf(Result.Cluster.class);
    cluster.awaitWhole();
  }

  private void restart(SimNode node, boolean elsewhere) {
    if (elsewhere) {
      SimDisk.Backup volume = node.machine().disk().unmount();
      node = cluster.replace(node);
      node.machine().kill();
      node.machine().disk().restore(volume);
    }
    node.start();
  }
}
