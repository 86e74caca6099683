package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.protocol.model.TopicSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LostSeedIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void anAdminThatHasSeenTheClusterOutlivesItsOnlySeed() {
    cluster.start(3, Map.of());
    var seed = cluster.processes.seeds().subList(0, 1);
    try (Braid braid = Braid.builder().seeds(seed).timeout(Wait.LIMIT).build()) {
      Admin admin = braid.admin();
      Wait.until(() -> assertThat(admin.cachedCluster().nodes()).hasSize(3));
      cluster.processes.node(1).kill();
      cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);

      assertThat(admin.cluster().topic("pay")).isPresent();
    }
  }
}
