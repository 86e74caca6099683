package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * A node that is down while a large topic is created and deleted 45 times catches up, though the
 * changes that it has missed would not fit in {@link Limits#FRAME_BYTES}.
 */
class OversizedUpdateTest {
  /** The control. */
  @Test
  void aNodeThatMissedFiveTopicsCatchesUp() {
    assertCatchesUpAfter(5);
  }

  @Test
  void aNodeThatMissedFortyFiveTopicsCatchesUp() {
    assertCatchesUpAfter(45);
  }

  private static void assertCatchesUpAfter(int topics) {
    SimCluster cluster = SimCluster.launch(World.scripted(), 4, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    cluster.world().runFor(5 * SECOND);
    SimNode away = cluster.nodes().getLast();
    away.machine().kill();
    cluster.world().runFor(2 * SECOND);
    for (int i = 0; i < topics; i++) {
      cluster.admin().createTopic("scratch", 20_000, TopicSettings.DEFAULT);
      cluster.admin().call(new Operation.DeleteTopic("scratch"), Result.Done.class);
    }
    long version = cluster.admin().view().version();

    away.start();
    cluster.world().runFor(2 * SECOND);

    assertThat(away.broker().view().version())
        .as(
            "its directory's version, after it has closed %d connections",
            cluster.marks().getOrDefault("node.connection_refused", 0L))
        .isGreaterThanOrEqualTo(version);
  }
}
