package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.Snapshot;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A command does not pass one node's copy off as the cluster's word. */
class PartialViewsIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void withoutTheControllerTopFailsAndNoLaneIsDenied(@TempDir Path folder) throws Exception {
    cluster.start(3, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    Release braid = new Release(folder);
    braid.environment.put("BRAID_SEEDS", cluster.seeds());
    Wait.until(() -> assertThat(braid.text("top --count 1")).contains("payments"));

    cluster.processes.node(1).kill();
    cluster.processes.node(2).kill();

    assertThat(braid.fail(1, "top --count 1", "")).contains(Snapshot.STALE);
    assertThat(braid.run("lane split 990001", "").err()).contains(Snapshot.STALE);
  }
}
