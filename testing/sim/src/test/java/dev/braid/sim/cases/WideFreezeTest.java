package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A key that has split twice, over some 145 of 300 logs, merges back. One of those logs' leaders is
 * killed as the merge begins.
 *
 * <p>Its successor never hears of the merge, and until that is called off, the key's lanes in every
 * other log stay frozen.
 */
class WideFreezeTest {
  private static final String TOPIC = "orders";
  private static final String HOT = "hot";
  private static final int NODES = 30;
  private static final int LOGS = 300;

  private final World world = World.scripted();
  private final SimCluster cluster =
      SimCluster.startForLong(world, NODES, LogSettings.DEFAULT, tuning());
  private final SimAdmin admin = cluster.admin();

  @Test
  void aWriteWaitsAtMostFiveSecondsWhenANodeDiesInAWideMerge() {
    assertThat(longestWaitInAMergeOf(6_000, true)).isLessThan(5_000);
  }

  @Test
  void controlNoNodeDies() {
    assertThat(longestWaitInAMergeOf(6_000, false)).isLessThan(1_000);
  }

  @Test
  void controlTheMergeIsNarrow() {
    assertThat(longestWaitInAMergeOf(600, true)).isLessThan(5_000);
  }

  private double longestWaitInAMergeOf(int peak, boolean kill) {
    world.runFor(8 * SECOND);
    admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT);
    int home = admin.openLanes(TOPIC).getFirst().log();
    List<SimProducer> producers = List.of(cluster.producer(TOPIC));
    Traffic sale = new Traffic(world, producers, () -> HOT).ofOrdersAtOnce(100_000).at(5);
    world.runFor(2 * SECOND);
    sale.at(peak / 8.0);
    world.runFor(3 * SECOND);
    sale.rampTo(peak, 8);
    world.runFor(8 * SECOND);
    sale.at(4);
    List<Integer> logs = lanesOfTheKey().stream().map(LaneInfo::log).distinct().toList();
    SimNode homeLeader = cluster.leaderOf(home);
    SimNode victim =
        logs.stream().map(cluster::leaderOf).filter(it -> it != homeLeader).findFirst().get();

    long[] beganAt = {0};
    cluster
        .aim()
        .atLogLine(
            "sealing: kind=MERGE",
            _ -> {
              beganAt[0] = world.now();
              if (kill) {
                victim.machine().kill();
              }
            });
    cluster.await("the merge begins", () -> beganAt[0] > 0);
    world.runFor(12 * SECOND);
    sale.stop();
    cluster.await("every answer", () -> cluster.history().pending() == 0);
    assertThat(sale.sends()).allMatch(Sent::isSaved);
    return sale.acknowledgements().since(beganAt[0] - SECOND).longest();
  }

  private List<LaneInfo> lanesOfTheKey() {
    return admin.openLanes(TOPIC).stream().filter(it -> it.range().isWithinOneKey()).toList();
  }

  /** As many logs as Tallyway has, on fewer nodes, with lanes that are full at 100 a second. */
  private static Tuning tuning() {
    Tuning usual = Tuning.DEFAULT;
    return new Tuning(
        LOGS / NODES,
        usual.commitPaceNanos(),
        100,
        usual.laneBytesPerSecond(),
        20_000,
        usual.producerWindowMillis(),
        usual.replaceAfterMillis(),
        usual.diskReserveBytes());
  }
}
