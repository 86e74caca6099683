package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A follower returns so far behind that it must refill, and one of the segments that it lacks has a
 * bad sector on the leader. The other follower's copy is sound.
 *
 * <p>The follower must not wait for the leader's scrubber to get to that segment. Here the scrubber
 * is slowed to match the small log: at the default pace, a pass over 100 GB takes 7 hours.
 */
class DamagedSourceTest {
  private static final String TOPIC = "orders";
  private static final LogSettings LOG =
      new LogSettings(1 << 20, 32, 4 << 20, 100 << 20, 4 << 10, false);

  private final World world = World.scripted();
  private final SimCluster cluster = SimCluster.start(world, 3, LOG, Tuning.DEFAULT);

  @ParameterizedTest(name = "a bad sector on the leader: {0}")
  @ValueSource(booleans = {false, true})
  void aFollowerRefillsFromTheSoundCopy(boolean damaged) {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    LaneInfo lane = cluster.admin().openLanes(TOPIC).getFirst();
    SimNode leader = cluster.leaderOf(lane.log());
    SimNode follower = cluster.nodes().get(leader.id() % 3);
    follower.machine().kill();
    SimProducer producer = cluster.producer(TOPIC);
    for (int i = 0; i < 400; i++) {
      producer.send("m", "", 50_000);
      cluster.await("it is answered", () -> producer.pending() == 0);
    }
    if (damaged) {
      SimDisk disk = leader.machine().disk();
      String folder =
          disk.folders().stream()
              .filter(name -> name.startsWith("log-" + lane.log() + "-"))
              .findFirst()
              .orElseThrow();
      disk.spoil(folder, Segment.logFile(10), 400_000, 404_096, true);
    }

    follower.start();
    world.runFor(600 * SECOND);

    assertThat(follower.isReady())
        .as(
            "it has caught up; the leader has read %d MB, and it reports %s",
            leader.machine().disk().bytesRead() >> 20,
            follower.broker().report().replicas().get(lane.log()))
        .isTrue();
  }
}
