package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many producers send at once to a disk that has little or no room outside its reserve. */
class ReserveTest {
  private static final long MIB = 1 << 20;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final Tuning SMALL_RESERVE =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, 4 * MIB);

  @Test
  void aLeaderCountsWhatItHasQueued() {
    SimCluster cluster = SimCluster.start(1, LogSettings.DEFAULT, SMALL_RESERVE);
    cluster.admin().createTopic("orders", 20, FIXED);
    List<SimProducer> producers =
        Stream.generate(() -> cluster.producer("orders")).limit(40).toList();
    SimDisk disk = cluster.nodes().getFirst().machine().disk();
    disk.leaveFree(4 * MIB + 100_000);
    cluster.world().runFor(SECOND);

    for (int i = 0; i < producers.size(); i++) {
      producers.get(i).send("m" + i, "", 200_000);
    }
    cluster.world().runFor(5 * SECOND);

    assertThat(disk.freeBytes()).isBetween(3 * MIB, 4 * MIB);
  }

  /** Its leaders go on admitting messages until they notice the loss, and then need it for all. */
  @Test
  void aFullFollowerKeepsItsReserveWhenTheOtherIsLostInABurst() {
    SimCluster cluster = SimCluster.start(3, LogSettings.DEFAULT, SMALL_RESERVE);
    cluster.admin().createTopic("orders", 21, FIXED);
    List<SimProducer> producers =
        Stream.generate(() -> cluster.producer("orders")).limit(120).toList();
    SimDisk full = cluster.nodes().getLast().machine().disk();
    full.leaveFree(4 * MIB - 1_000);
    cluster.world().runFor(10 * SECOND);

    SimNode lost = cluster.nodes().get(1);
    lost.machine().losePower();
    for (int i = 0; i < producers.size(); i++) {
      producers.get(i).send("m" + i, "", 100_000);
    }
    cluster.world().runFor(10 * SECOND);

    assertThat(full.freeBytes()).isBetween(2 * MIB, 4 * MIB);
    lost.start();
    cluster.finish();
  }
}
