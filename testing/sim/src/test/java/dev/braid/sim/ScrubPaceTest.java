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
import dev.braid.sim.world.World;
import org.junit.jupiter.api.Test;

class ScrubPaceTest {
  private static final long MINUTE = 60 * SECOND;

  /** At the pace of its settings, a pass over these 8 MB would take a day. */
  @Test
  void aLargeLogIsRereadSoonerThanItsSettingsSay() {
    World world = World.scripted();
    LogSettings slow = new LogSettings(256 << 10, 32_768, 64 << 10, 4 << 20, 100, false);
    SimCluster cluster = SimCluster.startForLong(world, 1, slow, Tuning.DEFAULT);
    cluster.admin().createTopic("payments", 2, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer("payments");
    for (int i = 0; i < 400; i++) {
      producer.send("m" + i, "", 20_000);
      world.runFor(MILLISECOND);
    }
    cluster.await("all are answered", () -> cluster.history().pending() == 0);
    // So that the pass begins with all of it there.
    cluster.nodes().getFirst().machine().kill();
    cluster.nodes().getFirst().start();
    SimDisk disk = cluster.nodes().getFirst().machine().disk();
    assertThat(disk.damage(SimDisk.Damage.FLIPPED_BIT, (_, file) -> file.equals("0000000020.log")))
        .isTrue();

    world.runFor(5 * MINUTE);
    assertThat(cluster.marks())
        .as("it is no faster than it must be")
        .doesNotContainKey("log.file_damaged");
    world.runFor(25 * MINUTE);
    assertThat(cluster.marks()).containsKey("log.file_damaged");
  }
}
