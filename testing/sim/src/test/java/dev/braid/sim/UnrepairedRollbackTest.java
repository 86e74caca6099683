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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Nodes that are not taken back, and must copy their messages, after two of the controller's three
 * disks have gone back.
 */
class UnrepairedRollbackTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final List<Throwable> panics = new ArrayList<>();

  @BeforeEach
  void createATopic() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
  }

  @Test
  void aForgottenNodesMessagesAreTakenBackThoughItHasNoMajority() {
    Rollback rollback = new Rollback(cluster);
    SimNode added = cluster.addNode();
    added.machine().onPanic(panics::add);
    drain(3);
    rollback.send("orders", rollback.ledLogs());

    rollback.goBack();

    emptyOnceItSaysSo(added);
    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  void soAreThoseOfLanesThatOnlyItKnowsThoughItIsStartedTwice() {
    Rollback rollback = new Rollback(cluster);
    SimNode added = cluster.addNode();
    added.machine().onPanic(panics::add);
    drain(3);
    rollback.send("orders", rollback.ledLogs());
    cluster.admin().split(cluster.admin().openLanes("orders").getFirst().id(), 3);
    rollback.send("orders", rollback.ledLogs());

    rollback.goBack();
    cluster.await("it stops", () -> !added.isRunning());
    world.runFor(10 * SECOND);
    added.start();

    emptyOnceItSaysSo(added);
    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  @KnownBug(value = "refused-after-a-rollback", failure = "could not find the following")
  void soAreThoseOfATopicThatOnlyItKnows() {
    Rollback rollback = new Rollback(cluster);
    SimNode added = cluster.addNode();
    added.machine().onPanic(panics::add);
    drain(3);
    cluster.admin().createTopic("refunds", 3, TopicSettings.DEFAULT);
    rollback.send("refunds", rollback.ledLogs());

    rollback.goBack();
    cluster.await("it stops", () -> !added.isRunning());
    world.runFor(10 * SECOND);

    assertThat(panics.getFirst()).hasMessageContaining("'braid node export' reads them");
    rollback.assertThatAllIsStored();
  }

  private void emptyOnceItSaysSo(SimNode node) {
    cluster.await("it stops", () -> !node.isRunning());
    assertThat(panics.getFirst()).hasMessageContaining("has all its messages");
    node.machine().disk().wipe();
    node.start();
  }

  /** The fourth node brings the old copies' directories up to date, so no disk is a stranger. */
  @Test
  void soAreADisksThoughTwoOldCopiesHaveAdmittedItsEmptyMountPoint() {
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
    third.machine().onPanic(panics::add);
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
