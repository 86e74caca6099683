package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One producer sends small messages to every log, on nodes that each have nine replicas.
 *
 * <p>{@code LaneIndex.recent} keeps the index of the open segment and of the one before on the
 * heap, at 24 bytes a message. If a segment closed only by its bytes, then with 39 bytes a message
 * that would be 82 MB for each replica. The control has values of 300 bytes. It writes 6 GB.
 */
@Tag("slow")
class SmallMessagesIT {
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final int IN_FLIGHT = 20_000;

  @TempDir Path folder;

  @ParameterizedTest(name = "logs-per-node {0}, values of {1} bytes")
  @CsvSource({"3, 0", "3, 300"})
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void noNodeRunsOutOfHeap(int logsPerNode, int valueBytes) throws Exception {
    Map<String, String> settings = Map.of("logs-per-node", "" + logsPerNode, "http", "off");
    try (LocalCluster cluster =
            LocalCluster.found(folder, 3, Launch.DEFAULT.withSettings(settings));
        Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
      int logs = 3 * logsPerNode;
      braid.admin().createTopic("ticks", logs, FIXED);
      Producer ticks = braid.producer("ticks");
      long perSegment = (64L << 20) / (valueBytes + 36) * logs;
      Semaphore window = new Semaphore(IN_FLIGHT);
      byte[] value = new byte[valueBytes];
      long sent = 0;
      for (; sent < perSegment * 2 && allAreUp(cluster, sent); sent++) {
        if (!window.tryAcquire(30, TimeUnit.SECONDS)) {
          break;
        }
        var _ =
            ticks
                .send(Message.of("" + sent % 997, "", value))
                .whenComplete((_, _) -> window.release());
      }
      ticks.abort();
      for (LocalNode node : cluster.nodes()) {
        assertThat(ranOutOfHeap(node)).as("node %d, after %d messages", node.id(), sent).isFalse();
      }
    }
  }

  private static boolean allAreUp(LocalCluster cluster, long sent) {
    return sent % 100_000 != 0 || cluster.nodes().stream().allMatch(it -> it.process().isPresent());
  }

  private static boolean ranOutOfHeap(LocalNode node) throws IOException {
    return Files.readString(node.log()).contains("OutOfMemoryError");
  }
}
