package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A sector of the open segment is unreadable, or reads as zeros. Either is damage and not a torn
 * tail, so neither {@code vouch} nor {@code trust-disk} lets the replica vote.
 */
class BadSectorTest {
  private static final int SECTOR_AT = 4096;
  private static final int SECTOR_END = 8192;

  @ParameterizedTest(name = "unreadable: {0}; trust-disk instead of vouch: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aBadSectorIsDamage(boolean unreadable, boolean trustDisk) {
    World world = World.scripted();
    SimCluster cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    LaneInfo lane = cluster.admin().openLanes("orders").getFirst();
    SimNode leader = cluster.leaderOf(lane.log());
    List<SimNode> followers = cluster.nodes().stream().filter(it -> it != leader).toList();
    SimNode victim = followers.getFirst();
    Machine late = followers.getLast().machine();
    SimProducer producer = cluster.producer("orders");

    world.network().isolate(late);
    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      sends.add(producer.send("m", ""));
      world.runFor(10 * MILLISECOND);
    }
    assertThat(sends).allMatch(Sent::isSaved);

    victim.machine().kill();
    world.network().heal();
    world.network().isolate(leader.machine());
    spoilSector(victim.machine().disk(), lane.log(), unreadable);
    victim.start(settings(trustDisk));
    world.runFor(5 * SECOND);
    if (!trustDisk) {
      cluster.admin().vouch(victim);
    }
    world.runFor(5 * SECOND);
    if (victim.broker().report().replicas().stream().anyMatch(it -> it.role() == Role.WAITING)) {
      world.network().heal();
      world.runFor(30 * SECOND);
    }

    assertThat(cluster.admin().read(lane.id()).size()).as("messages stored").isEqualTo(500);
  }

  private static void spoilSector(SimDisk disk, int log, boolean unreadable) {
    disk.folders().stream()
        .filter(folder -> folder.startsWith("log-" + log + "-"))
        .forEach(
            folder -> disk.spoil(folder, Segment.logFile(1), SECTOR_AT, SECTOR_END, unreadable));
  }

  private static LogSettings settings(boolean trustDisk) {
    LogSettings usual = LogSettings.DEFAULT;
    return new LogSettings(
        usual.segmentBytes(),
        usual.tailEntries(),
        usual.cacheBytes(),
        usual.copyBytesPerSecond(),
        usual.scrubBytesPerSecond(),
        trustDisk);
  }
}
