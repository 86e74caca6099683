package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.LocalNode;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Of three nodes under load one is down, and a second restarts. No operator is needed. */
class ResumeIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void writesGoOnAfterAKillAndAfterAStop() throws Exception {
    cluster.start(3, Map.of("segment-bytes", "512KiB"));
    int logs = cluster.admin.cluster().logs().size();
    LocalNode restarted = cluster.processes.node(2);
    try (Load load = new Load(cluster.braid)) {
      cluster.processes.node(3).kill();
      for (var end : List.<Consumer<LocalNode>>of(LocalNode::kill, LocalNode::stop)) {
        load.awaitProgress();
        Wait.until(() -> assertThat(TestCluster.memosOf(restarted)).hasSize(logs));
        end.accept(restarted);
        restarted.start();
      }
      load.check();
    }

    cluster.processes.node(3).start();
    Wait.until(() -> assertThat(TestCluster.memosOf(restarted)).isEmpty());
  }
}
