package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node misses an election, one is wiped, and the third is started once on its old disk. */
class FencedIntoAStrangerTest {
  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"down", "on its old disk"})
  void theLogsReopenWheneverItsOwnDiskIsBack(String meanwhile) {
    for (int millis = 0; millis < 250; millis += 30) {
      play(meanwhile.equals("on its old disk"), 5 * SECOND + millis * MILLISECOND);
    }
  }

  @Test
  void soTheyDoIfTheWipedOneHasCopiedATermThatBothOthersLack() {
    SimCluster cluster = SimCluster.start(4);
    cluster.world().runFor(3 * SECOND);
    List<SimNode> voters = cluster.nodes().subList(0, 3);
    SimNode fourth = cluster.nodes().getLast();
    SimNode first = cluster.leaderOf(Ids.CONTROLLER_LOG);
    long version = fourth.broker().view().version();
    first.machine().kill();
    long last = controllerOn(first).lastIndex();
    // A term's first entry is Raft's own, and its second tells the nodes of it.
    cluster
        .aim()
        .atPeerFrame(
            _ -> voters.stream().anyMatch(it -> controllerOn(it).appliedIndex() >= last + 2))
        .then(
            _ ->
                voters.stream()
                    .filter(it -> !it.leads(Ids.CONTROLLER_LOG))
                    .forEach(it -> it.machine().kill()));
    cluster.await("the fourth has the term", () -> fourth.broker().view().version() > version);
    SimNode wiped = voters.stream().filter(SimNode::isRunning).findAny().orElseThrow();
    wiped.machine().losePower();
    wiped.machine().disk().wipe();
    wiped.start();
    cluster.await("it has copied it", () -> wiped.broker().view().version() > version);
    cluster.world().runFor(SECOND);
    fourth.machine().kill();

    voters.stream().filter(it -> it != wiped).forEach(SimNode::start);

    cluster.await("it reopens", () -> voters.stream().anyMatch(it -> it.leads(Ids.CONTROLLER_LOG)));
    fourth.start();
    cluster.awaitWhole();
  }

  private static OfReplica controllerOn(SimNode node) {
    return node.broker().report().replicas().getFirst();
  }

  private static void play(boolean onOldDisk, long downNanos) {
    SimCluster cluster = SimCluster.start(3);
    SimNode behind = cluster.leaderOf(Ids.CONTROLLER_LOG);
    List<SimNode> others = cluster.nodes().stream().filter(it -> it != behind).toList();
    SimNode swapped = others.getFirst();
    SimNode wiped = others.getLast();
    SimDisk disk = swapped.machine().disk();
    swapped.machine().losePower();
    SimDisk.Backup old = disk.unmount();
    swapped.start();
    cluster.world().runFor(10 * SECOND);
    cluster.awaitWhole();
    behind.machine().kill();
    cluster.world().runFor(5 * SECOND);
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT);

    others.forEach(node -> node.machine().losePower());
    wiped.machine().disk().wipe();
    SimDisk.Backup own = disk.unmount();
    disk.restore(old);
    behind.start();
    wiped.start();
    if (onOldDisk) {
      swapped.start();
    }
    cluster.world().runFor(20 * SECOND);
    swapped.machine().kill();
    disk.restore(own);
    cluster.world().runFor(downNanos);
    cluster.world().network().isolate(wiped.machine());
    disk.syncTime(76 * MILLISECOND);
    swapped.start();
    cluster.world().runFor(5 * SECOND);
    disk.syncTime(MILLISECOND);
    cluster.world().network().heal();

    cluster.awaitWhole();
  }
}
