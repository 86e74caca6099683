package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One message of a legal size, on a topic with many live groups, is encoded once for each group.
 * The copies must not all be on the heap at once. The workers here need about 2 GB.
 */
@Tag("slow")
class FanOutIT {
  private static final String TOPIC = "prices";
  private static final int GROUPS = 600;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @ParameterizedTest(name = "a message of {0} bytes")
  @ValueSource(ints = {1_000, 1_000_000})
  void noNodeEndsWhenManyGroupsReadOneMessage(int bytes) {
    cluster.start(3, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    Set<String> served = ConcurrentHashMap.newKeySet();
    try (Braid readers = Braid.builder().seeds(cluster.processes.seeds()).threads(2).build()) {
      for (int i = 0; i < GROUPS; i++) {
        String group = "shop-" + i;
        readers.worker(TOPIC, group, _ -> served.add(group)).ready().join();
      }
      Wait.millis(4_000); // Every group has its slice.

      Producer producer = cluster.braid.producer(TOPIC);
      var _ = producer.send(Message.of("catalogue", "all", new byte[bytes]));
      int deaths = 0;
      for (int second = 0; second < 60 && served.size() < GROUPS; second++) {
        Wait.millis(1_000);
        for (LocalNode node : cluster.processes.nodes()) {
          if (node.process().isEmpty()) {
            deaths++;
            node.start(); // As a supervisor would.
          }
        }
      }
      assertThat(deaths)
          .as("times that a node ended; %d of %d groups got the message", served.size(), GROUPS)
          .isZero();
      assertThat(served).hasSize(GROUPS);
    }
  }
}
