package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The owner of one topic splits its lanes by hand, far past what the nodes' heaps could hold. */
@Tag("slow")
class SplitsByHandIT {
  private static final int WAYS = 32;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The control: 3,200 lanes. */
  @Test
  void aHundredSplitsStopNoNode() {
    assertNoNodeStops(100);
  }

  /** 128,000 lanes, unless some are refused. */
  @Test
  void fourThousandSplitsStopNoNode() {
    assertNoNodeStops(4_000);
  }

  private void assertNoNodeStops(int splits) {
    Authority authority = cluster.startSecure(3, Map.of());
    Path credentials = authority.client("tenant");
    authority.addRule("allow tenant administer scratch");
    Wait.millis(3_000);
    long began = System.nanoTime();
    try (Braid tenant =
            Braid.builder()
                .seeds(cluster.processes.seeds())
                .credentials(credentials)
                .timeout(Duration.ofSeconds(10))
                .build();
        ExecutorService callers = Executors.newFixedThreadPool(16)) {
      tenant.admin().createTopic("scratch", splits, TopicSettings.DEFAULT.withSplitting(false));
      for (LaneInfo lane : tenant.admin().cluster().lanes()) {
        callers.execute(() -> split(tenant, lane));
      }
    }
    Wait.millis(5_000);
    List<String> stopped = Tenants.stopped(cluster);
    long seconds = (System.nanoTime() - began) / 1_000_000_000;

    assertThat(stopped)
        .as(() -> "after " + seconds + " s; and after a restart of all: " + afterARestart())
        .isEmpty();
  }

  private void split(Braid tenant, LaneInfo lane) {
    try {
      if (Tenants.stopped(cluster).isEmpty()) {
        tenant.admin().splitLane(lane.id(), WAYS);
      }
    } catch (BraidException refused) {
      // A refusal is what is wanted, once the cluster is full.
    }
  }

  private List<String> afterARestart() {
    cluster.processes.kill();
    cluster.processes.nodes().forEach(LocalNode::start);
    for (int waited = 0; waited < 60 && Tenants.stopped(cluster).size() < 2; waited++) {
      Wait.millis(1_000);
    }
    return Tenants.stopped(cluster);
  }
}
