package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.world.World;
import org.junit.jupiter.api.Test;

class FirstMapTest {
  @Test
  void aClientThatStartsJustAfterAChangeToTheDirectoryWaitsForNoHeartbeat() {
    SimCluster cluster = SimCluster.start(3);
    World world = cluster.world();
    for (int i = 0; i < 10; i++) {
      world.runFor(SECOND + 7 * MILLISECOND);
      cluster.admin().createTopic("topic" + i, 1, TopicSettings.DEFAULT);
      long start = world.now();

      cluster.producer("topic" + i);

      assertThat(world.now() - start).isLessThan(25 * MILLISECOND);
    }
  }
}
