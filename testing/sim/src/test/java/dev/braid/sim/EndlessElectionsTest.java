package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One follower is being refilled while the other is down, so nothing can commit. That must not lead
 * to one election after another, each of which adds an entry to MicroRaft's fixed ring.
 *
 * <p>The settings are the defaults, but for a slow copy, which stands in for a large log. {@code
 * RingTest} has quick versions of these cases.
 */
@Tag("slow")
class EndlessElectionsTest {
  private static final LogSettings DEFAULT = LogSettings.DEFAULT;
  private static final long COPY_BYTES_PER_SECOND = 1_500;
  private static final long MINUTE = 60 * SECOND;

  private final SimCluster cluster =
      SimCluster.start(
          3,
          new LogSettings(
              DEFAULT.segmentBytes(),
              DEFAULT.tailEntries(),
              DEFAULT.cacheBytes(),
              COPY_BYTES_PER_SECOND,
              DEFAULT.scrubBytesPerSecond(),
              false),
          Tuning.DEFAULT);
  private final World world = cluster.world();
  private int log;
  private SimNode leader;
  private SimNode third;

  /** One follower misses four minutes of a busy log, returns, and begins a refill of 75 minutes. */
  @BeforeEach
  void beginARefill() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    log = cluster.admin().openLanes("orders").getFirst().log();
    leader = cluster.leaderOf(log);
    List<SimNode> followers = cluster.nodes().stream().filter(it -> it != leader).toList();
    SimNode behind = followers.getFirst();
    third = followers.getLast();
    SimProducer producer = cluster.producer("orders");

    behind.machine().kill();
    while (replicaOn(leader).lastIndex() < 2L * DEFAULT.tailEntries() - 50) {
      producer.send("m", "", 100);
      world.runFor(4 * MILLISECOND);
    }
    behind.start();
    world.runFor(5 * SECOND);
    assertThat(replicaOn(behind).detail()).isEqualTo("copying segments from a peer");
  }

  /** The control. */
  @Test
  void theLeaderStartsAgainAfterTheThirdNodeWasDownForThreeMinutes() {
    restartTheLeaderAfterAnOutageOf(3 * MINUTE);
  }

  @Test
  void theLeaderStartsAgainAfterTheThirdNodeWasDownForSixMinutes() {
    restartTheLeaderAfterAnOutageOf(6 * MINUTE);
  }

  @Test
  void theLogResumesAfterTheThirdNodeWasDownForAnHour() {
    third.machine().losePower();
    world.runFor(60 * MINUTE);
    third.start();
    world.runFor(30 * MINUTE);

    requireWritable();
  }

  private void restartTheLeaderAfterAnOutageOf(long nanos) {
    List<String> crashes = new ArrayList<>();
    for (SimNode node : cluster.nodes()) {
      node.machine()
          .onPanic(
              cause -> {
                crashes.add(node + ": " + cause.getMessage());
                world.after(2 * SECOND, node::start); // As braid.service does.
              });
    }
    third.machine().losePower();
    world.runFor(nanos);
    leader.machine().kill();
    leader.start();
    third.start();
    world.runFor(2 * MINUTE);

    assertThat(crashes.size()).as("crashes: %s", crashes.stream().distinct().toList()).isZero();
    requireWritable();
  }

  private void requireWritable() {
    SimProducer producer = cluster.producer("orders");
    Sent sent = producer.send("m", "");
    world.runFor(10 * SECOND);
    assertThat(sent.isSaved()).as("%s", replicaOn(leader)).isTrue();
  }

  private NodeReport.OfReplica replicaOn(SimNode node) {
    return node.broker().report().replicas().stream()
        .filter(it -> it.log() == log)
        .findFirst()
        .orElseThrow();
  }
}
