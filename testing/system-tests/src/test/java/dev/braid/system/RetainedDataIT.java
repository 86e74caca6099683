package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.LocalNode;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each of three nodes holds 10 GB, in as many segments and lanes as 520 GB has on the default
 * settings. It takes 30 GB of disk. It prints times, and asserts only that nothing is lost.
 */
@Tag("slow")
class RetainedDataIT {
  private static final int LANES = 21;
  private static final int VALUE_BYTES = 4_000;
  private static final int MESSAGES = 2_500_000;
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @TempDir Path folder;

  @Test
  @Timeout(value = 30, unit = TimeUnit.MINUTES)
  void aFullNodeRestartsAndAWipedOneIsRefilled() throws Exception {
    Map<String, String> settings = Map.of("segment-bytes", "1100KiB", "http", "off");
    try (LocalCluster cluster =
            LocalCluster.found(folder, 3, Launch.DEFAULT.withSettings(settings));
        Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
      braid.admin().createTopic("orders", LANES, TopicSettings.DEFAULT.withSplitting(false));
      braid.admin().createTopic("live", LANES, TopicSettings.DEFAULT.withSplitting(false));
      braid.admin().createTopic("audit", 3, TopicSettings.DEFAULT.withSplitting(false));
      fill(braid.producer("orders"), braid.producer("audit"));
      LocalNode node = cluster.node(3);
      long segments = count(node, ".*\\.log");
      describe(node);

      node.kill();
      time("restart", node);
      Producer live = braid.producer("live");
      sendUntil("at rest", live, CompletableFuture.runAsync(() -> Wait.millis(20_000)));
      node.kill();
      node.wipe();
      sendUntil("in the refill", live, CompletableFuture.runAsync(() -> time("refill", node)));
      describe(node);

      // The worst case for compaction: a few bytes go from every segment.
      braid.admin().deleteTopic("audit");
      sendUntil(
          "in compaction", live, CompletableFuture.runAsync(() -> awaitCompaction(node, segments)));

      cluster.node(1).kill();
      Admin admin = braid.admin();
      Stream<LaneInfo> lanes = admin.cluster().lanes().parallelStream();
      assertThat(lanes.flatMap(lane -> read(admin, lane)).distinct().count()).isEqualTo(MESSAGES);
    }
  }

  private static void fill(Producer producer, Producer audit) throws InterruptedException {
    Semaphore window = new Semaphore(300);
    for (int i = 0; i < MESSAGES; i++) {
      if (i % 10 == 0) {
        var _ = audit.send(Message.of("a" + i, "", new byte[16]));
      }
      window.acquire();
      byte[] value = new byte[VALUE_BYTES];
      ThreadLocalRandom.current().nextBytes(value);
      ByteBuffer.wrap(value).putInt(i);
      var _ =
          producer.send(Message.of("m" + i, "", value)).whenComplete((_, _) -> window.release());
    }
    window.acquire(300);
  }

  private static void time(String what, LocalNode node) {
    long began = System.nanoTime();
    node.start();
    node.awaitReady(PATIENCE);
    System.out.printf("%s: ready after %.1f s%n", what, (System.nanoTime() - began) / 1e9);
  }

  /** A compacted segment has a hyphen in its name. The last few may hold none of that topic. */
  private static void awaitCompaction(LocalNode node, long segments) {
    while (count(node, ".*-.*\\.log") < segments - 10) {
      Wait.millis(2_000);
    }
  }

  private static long count(LocalNode node, String pattern) {
    return filesOf(node).stream().filter(file -> file.getName().matches(pattern)).count();
  }

  /** About 1,000 messages a second. */
  private static void sendUntil(String when, Producer producer, CompletableFuture<?> over) {
    var nanos = new ConcurrentLinkedQueue<Long>();
    var sends = new ConcurrentLinkedQueue<CompletableFuture<?>>();
    for (int i = 0; !over.isDone(); i++) {
      long began = System.nanoTime();
      sends.add(
          producer
              .send(Message.of("m" + i, "", new byte[300]))
              .thenRun(() -> nanos.add(System.nanoTime() - began)));
      Wait.millis(1);
    }
    over.join();
    sends.forEach(CompletableFuture::join);
    List<Long> sorted = nanos.stream().sorted().toList();
    System.out.printf(
        "%s: %d saves, p99 %.1f ms, longest %.1f ms%n",
        when, sorted.size(), sorted.get(sorted.size() * 99 / 100) / 1e6, sorted.getLast() / 1e6);
  }

  private static Stream<Integer> read(Admin admin, LaneInfo lane) {
    return Stream.iterate(
            admin.readLane(lane.id(), lane.range(), 0),
            page -> page.to() > page.from(),
            page -> admin.readLane(lane.id(), lane.range(), page.to()))
        .flatMap(page -> page.deliveries().stream())
        .map(delivery -> delivery.message().value())
        .filter(value -> value.length == VALUE_BYTES)
        .map(value -> ByteBuffer.wrap(value).getInt());
  }

  private static List<File> filesOf(LocalNode node) {
    return Stream.of(node.data().toFile().listFiles(File::isDirectory))
        .flatMap(log -> Stream.of(log.listFiles()))
        .toList();
  }

  private static void describe(LocalNode node) {
    List<File> files = filesOf(node);
    System.out.printf(
        "%d bytes in %d segments; checkpoints of %s bytes%n",
        files.stream().mapToLong(File::length).sum(),
        count(node, ".*\\.log"),
        files.stream().filter(it -> it.getName().equals("checkpoint")).map(File::length).toList());
  }
}
