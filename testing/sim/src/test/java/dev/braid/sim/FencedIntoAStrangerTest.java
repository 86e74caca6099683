package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import java.util.List;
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
