package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A follower returns too late to be sent entries, and one sector of one closed segment that it
 * lacks has gone bad on the leader. The other follower has a good copy.
 *
 * <p>The follower must not wait until the leader's scrubber happens to reach that file.
 *
 * <p>The scrubber here takes 20 minutes over the log, as it does by default over 5 GB. For 100 GB
 * that is 7 hours.
 */
class RefillFromDamagedLeaderTest {
  private static final String TOPIC = "orders";
  private static final LogSettings SMALL =
      new LogSettings(128 << 10, 64, 64 << 10, 4 << 20, 10 << 10, false);

  enum Sector {
    /** The control. */
    SOUND,
    ZEROED,
    UNREADABLE
  }

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final World world = cluster.world();

  @ParameterizedTest
  @EnumSource
  void aReturningFollowerCatchesUp(Sector sector) {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    LaneInfo lane = cluster.admin().openLanes(TOPIC).getFirst();
    SimNode leader = cluster.leaderOf(lane.log());
    SimNode away = cluster.nodes().stream().filter(it -> it != leader).findFirst().orElseThrow();
    SimProducer producer = cluster.producer(TOPIC);
    for (int i = 0; i < 600; i++) {
      if (i == 300) {
        away.machine().kill();
      }
      producer.send("m" + i, "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    cluster.await("all are answered", () -> producer.pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);

    if (sector != Sector.SOUND) {
      leader.machine().disk().folders().stream()
          .filter(folder -> folder.startsWith("log-" + lane.log() + "-"))
          .forEach(
              folder ->
                  leader
                      .machine()
                      .disk()
                      .spoil(folder, Segment.logFile(80), 0, 512, sector == Sector.UNREADABLE));
    }
    away.start();
    long began = world.now();
    long readBefore = leader.machine().disk().bytesRead();
    while (!cluster.isWhole() && world.now() - began < 1_800 * SECOND) {
      world.runFor(SECOND);
    }

    assertThat((world.now() - began) / SECOND)
        .as(
            "seconds to copy 6 MB, for which the leader read %d MB",
            (leader.machine().disk().bytesRead() - readBefore) >> 20)
        .isLessThan(30);
  }
}
