package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A node is lost for good under steady traffic, and its replacement is 40 ms further away than the
 * other two, or takes 40 ms to sync. A follower is sent one batch at a time, so it is up to two
 * round trips behind, and never has all that the leader had a tick ago. It must be promoted all the
 * same.
 */
class SlowerLearnerTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();

  @ParameterizedTest(name = "syncs take {0} ms, and round trips {1} ms more")
  @CsvSource({"20, 0", "1, 20", "40, 0", "1, 40"})
  void aLostNodeIsReplacedUnderSteadyTraffic(int syncMillis, int delayMillis) {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    SimNode lost = cluster.nodes().getLast();
    lost.destroy();
    SimNode heir = cluster.addNode();
    heir.machine().disk().syncTime(syncMillis * MILLISECOND);
    world.network().impair(heir.machine(), delayMillis * MILLISECOND, 0);
    world.runFor(25 * SECOND);

    int[] sent = {0};
    world.repeatUntil(
        world.now() + 310 * SECOND,
        2 * MILLISECOND,
        world.dice().fork(),
        () -> producer.send("m" + sent[0]++ % 100, ""));
    for (int i = 0; i < 300 && !logsOn(lost).isEmpty(); i++) {
      world.runFor(SECOND);
    }

    assertThat(logsOn(lost)).as("logs that still have the lost voter").isEmpty();
  }

  /** Its promotion would time out every time, and each time cost an election. */
  @Test
  void aLearnerWhoseSyncsTakeSecondsIsPlacedElsewhere() {
    SimNode lost = cluster.nodes().getLast();
    lost.destroy();
    SimNode slow = cluster.addNode();
    cluster.await("a replica is placed on it", () -> isBeingReplaced(lost));
    slow.machine().disk().steadySyncTime(3 * SECOND);
    cluster.addNode();
    world.runFor(300 * SECOND);

    assertThat(logsOn(lost)).as("logs that still have the lost voter").isEmpty();
  }

  private boolean isBeingReplaced(SimNode lost) {
    return cluster.nodes().getFirst().broker().view().logs().stream()
        .anyMatch(
            log -> log.id() <= 3 && log.wanted().stream().noneMatch(it -> it.node() == lost.id()));
  }

  private List<LogInfo> logsOn(SimNode node) {
    return cluster.admin().view().logs().stream()
        .filter(log -> log.voters().stream().anyMatch(voter -> voter.node() == node.id()))
        .toList();
  }
}
