package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import org.junit.jupiter.api.Test;

class ResendCountTest {
  @Test
  void sendsThatWaitOutACutAreNoResends() {
    SimCluster cluster = SimCluster.start(3);
    cluster.admin().createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer("payments");
    cluster.await("it has begun", producer.send("shop", "first")::isSaved);
    cluster.world().network().isolate(producer.machine());
    producer.send("shop", "in doubt");
    cluster.world().runFor(5 * SECOND);
    for (int i = 0; i < 1_000; i++) {
      producer.send("shop", "order" + i);
    }
    cluster.world().runFor(SECOND);
    cluster.world().network().heal();

    cluster.await("all are saved", () -> producer.pending() == 0);
    assertThat(producer.core().resends()).isBetween(1L, 100L);
  }
}
