package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LostSeedIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void aClientWhoseAdminHasSeenTheClusterOutlivesItsOnlySeed() {
    cluster.start(3, Map.of());
    var seed = cluster.processes.seeds().subList(0, 1);
    try (Braid braid = Braid.builder().seeds(seed).timeout(Wait.LIMIT).build()) {
      Admin admin = braid.admin();
      Wait.until(() -> assertThat(admin.cachedCluster().nodes()).hasSize(3));
      cluster.processes.node(1).kill();
      cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);

      assertThat(admin.cluster().topic("pay")).isPresent();
      assertThat(braid.admin().cluster().topic("pay")).as("a later admin").isPresent();
      try (Producer later =
          braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
        later.send(Message.of("shop", "order", new byte[1])).join();
      }
    }
  }
}
