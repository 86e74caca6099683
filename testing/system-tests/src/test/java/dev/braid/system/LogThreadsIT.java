package dev.braid.system;

import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes fail under load, while their logs move between threads many times a second. */
class LogThreadsIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void oneNodeIsKilledAndAnotherLosesItsDisk() throws Exception {
    cluster.start(
        3,
        Launch.DEFAULT
            .withSettings(Map.of("segment-bytes", "512KiB"))
            .withJvmFlags(_ -> List.of("-Dbraid.logs=restless")));
    try (Load load = new Load(cluster.braid)) {
      load.split("merchant-1");
      cluster.processes.node(1).kill();
      bringBack(cluster.processes.node(1), load);
      load.split("merchant-2");
      cluster.processes.node(2).wipe();
      bringBack(cluster.processes.node(2), load);
      load.check();
    }
  }

  private void bringBack(LocalNode node, Load load) throws Exception {
    load.awaitProgress();
    node.start();
    cluster.awaitHealthy();
    load.awaitProgress();
  }
}
