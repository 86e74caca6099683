package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Many lanes and small segments reach in minutes the number of runs that a few hundred lanes reach
 * in weeks. When each run was on the heap and in every checkpoint, 1.2 million in a log ended a
 * node, and the checkpoint outgrew a frame.
 */
@Tag("slow")
class CheckpointGrowthIT {
  private static final int LANES = 20_000;

  /** Nearly each is a run of its own, in one of three logs. */
  private static final long MESSAGES = 5_000_000;

  @TempDir Path folder;

  @Test
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void nodesOutliveTheirIndexAndAReplacedDiskIsRefilled() throws Exception {
    Map<String, String> settings = Map.of("segment-bytes", "512KiB", "http", "off");
    try (LocalCluster cluster =
        LocalCluster.found(folder, 3, Launch.DEFAULT.withSettings(settings))) {
      fill(cluster);
      assertThat(checkpointBytes(cluster.node(1))).isLessThan(4 << 20);

      cluster.node(3).kill();
      cluster.node(3).wipe();
      cluster.node(3).start();
      cluster.node(3).awaitReady(Duration.ofSeconds(90));
      assertThat(cluster.nodes()).allMatch(node -> node.process().isPresent());
    }
  }

  private void fill(LocalCluster cluster) throws Exception {
    try (Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
      braid.admin().createTopic("orders", LANES, TopicSettings.DEFAULT.withSplitting(false));
      List<String> keys = aKeyForEachLane(braid.admin().cluster());
      Producer producer = braid.producer("orders");
      Semaphore window = new Semaphore(6_000);
      LongAdder failed = new LongAdder();
      for (long sent = 0; sent < MESSAGES; sent++) {
        window.acquire();
        var _ =
            producer
                .send(Message.of(keys.get((int) (sent % LANES)), "", new byte[16]))
                .whenComplete(
                    (_, failure) -> {
                      failed.add(failure == null ? 0 : 1);
                      window.release();
                    });
      }
      window.acquire(6_000);
      assertThat(failed.sum()).isZero();
    }
  }

  private static List<String> aKeyForEachLane(ClusterView view) {
    TreeSet<Long> starts = new TreeSet<>();
    view.lanes().forEach(lane -> starts.add(lane.range().start()));
    Map<Long, String> keys = new TreeMap<>();
    for (int i = 0; keys.size() < LANES; i++) {
      keys.putIfAbsent(starts.floor(Position.of("m" + i, "")), "m" + i);
    }
    return List.copyOf(keys.values());
  }

  private static long checkpointBytes(LocalNode node) throws IOException {
    try (Stream<Path> folders = Files.list(node.data())) {
      return folders
          .filter(it -> it.getFileName().toString().matches("log-[1-9].*"))
          .mapToLong(it -> it.resolve("checkpoint").toFile().length())
          .max()
          .orElse(0);
    }
  }
}
