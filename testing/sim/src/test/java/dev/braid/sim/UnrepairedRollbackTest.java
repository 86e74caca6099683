package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What is not repaired after two of the controller's three disks have gone back. */
class UnrepairedRollbackTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);
  private final World world = cluster.world();

  @BeforeEach
  void createATopic() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
  }

  @Test
  @KnownBug(value = "refused-after-a-rollback", failure = "this folder is newer than the backup")
  void aForgottenNodeIsTakenBackThoughItHasNoMajority() {
    Rollback rollback = new Rollback(cluster);
    cluster.addNode();
    drain(3);
    rollback.send("orders", rollback.ledLogs());

    rollback.goBack();

    rollback.assertThatAllIsDelivered("orders");
  }

  /** The fourth node brings the old copies' directories up to date, so no disk is a stranger. */
  @Test
  @KnownBug(value = "refused-after-a-rollback", failure = "this folder is newer than the backup")
  void aDiskIsTakenBackThoughTwoOldCopiesHaveAdmittedItsEmptyMountPoint() {
    cluster.addNode();
    world.runFor(10 * SECOND);
    List<SimNode> founders = cluster.nodes().subList(0, 3);
    List<SimDisk.Backup> copies =
        founders.stream().map(it -> it.machine().disk().backUp()).toList();
    world.network().isolate(cluster.leaderOf(Ids.CONTROLLER_LOG).machine());
    world.runFor(1_500 * MILLISECOND);
    world.network().heal();
    world.runFor(5 * SECOND);
    Sent sent = cluster.producer("orders").send("merchant", "order");
    world.runFor(3 * SECOND);
    for (SimNode node : founders) {
      node.machine().kill();
    }
    SimNode third = founders.getLast();
    SimDisk.Backup own = third.machine().disk().unmount();
    IntStream.range(0, 2).forEach(i -> founders.get(i).machine().disk().restore(copies.get(i)));
    founders.forEach(SimNode::start);
    world.runFor(25 * SECOND);

    third.machine().kill();
    third.machine().disk().restore(own);
    third.start();

    world.runFor(10 * SECOND);
    assertThat(cluster.readAll()).contains(sent);
  }

  private void drain(int node) {
    world.runFor(3 * SECOND);
    cluster.admin().call(new Operation.DrainNode(node, true), Result.Done.class);
    world.runFor(8 * SECOND);
  }
}
