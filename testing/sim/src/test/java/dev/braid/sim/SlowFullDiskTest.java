package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import org.junit.jupiter.api.Test;

/** A leader's followers commit without its own disk, so its writes can queue up there. */
class SlowFullDiskTest {
  private static final long RESERVE = 2 << 20;

  @Test
  void writesThatWaitForAStalledDiskDoNotTakeItsReserve() {
    SimCluster cluster =
        SimCluster.start(
            3,
            LogSettings.DEFAULT,
            new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, RESERVE));
    cluster.admin().createTopic("clicks", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer("clicks");
    int log = cluster.admin().openLanes("clicks").getFirst().log();
    SimDisk disk = cluster.leaderOf(log).machine().disk();
    disk.leaveFree(2 * RESERVE);
    cluster.world().runFor(SECOND);

    disk.stall(SECOND);
    for (int i = 0; i < 200; i++) {
      producer.send("m" + i, "", 60_000);
      cluster.world().runFor(5 * MILLISECOND);
    }
    cluster.world().runFor(SECOND);

    assertThat(disk.freeBytes()).isGreaterThan(RESERVE / 2);
  }
}
