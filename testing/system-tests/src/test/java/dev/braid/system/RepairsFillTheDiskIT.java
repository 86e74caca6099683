package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node with a full disk is restarted after a topic was deleted and its peers have compacted. If
 * each of its replicas made a copy of a segment at once, they would take the disk to 0 bytes free.
 * Every queue would then wait for room, with the deletes that would make room behind those writes.
 *
 * <p>Segments, the reserve and the pace of copying are an eighth of their defaults. The control has
 * three replicas on the node. It needs the right to mount a tmpfs.
 */
@Tag("slow")
class RepairsFillTheDiskIT {
  private static final long MIB = 1 << 20;
  private static final long RESERVE = 32 * MIB;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);

  @TempDir Path folder;

  @ParameterizedTest(name = "logs-per-node {0}")
  @ValueSource(ints = {1, 2, 3})
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void aFullNodeRecoversOnceEveryTopicIsDeleted(int logsPerNode) throws Exception {
    Map<String, String> settings =
        Map.of(
            "segment-bytes", "8MiB",
            "disk-reserve-bytes", "32MiB",
            "copy-bytes-per-second", "12MiB",
            "logs-per-node", "" + logsPerNode,
            "http", "off");
    try (LocalCluster cluster =
            LocalCluster.found(folder, 3, Launch.DEFAULT.withSettings(settings));
        Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
      LocalNode small = cluster.node(3);
      small.stop();
      moveToTmpfs(small.data(), RESERVE + logsPerNode * 55 * MIB);
      try {
        small.start();
        small.awaitReady(Duration.ofSeconds(60));
        fillDeleteAndRestart(braid, small, logsPerNode);
      } finally {
        small.kill();
        run("umount", small.data().toString());
      }
    }
  }

  private static void fillDeleteAndRestart(Braid braid, LocalNode small, int logsPerNode) {
    braid.admin().createTopic("orders", 6 * logsPerNode, FIXED);
    braid.admin().createTopic("clicks", 6 * logsPerNode, FIXED);
    write(braid, logsPerNode * 3_000);
    assertThat(freeBytes(small)).as("its own messages fill it").isBetween(RESERVE / 2, RESERVE);

    small.kill();
    braid.admin().deleteTopic("clicks");
    Wait.millis(25_000);
    small.start();
    Wait.millis(20_000);
    long freeAfterOne = freeBytes(small);
    braid.admin().deleteTopic("orders");

    Wait.until(
        () -> {
          long named = namedBytes(small.data().toFile());
          assertThat(named)
              .as("bytes in files, with %d and then %d free", freeAfterOne, freeBytes(small))
              .isLessThan(8 * MIB);
          assertThat(Math.round((double) (usedBytes(small) - named) / MIB))
              .as("MiB in files with no name, of which the reserve is the only one")
              .isIn(0L, RESERVE / MIB);
        });
  }

  /** Three tenths of it is clicks. */
  private static void write(Braid braid, int count) {
    Producer orders = braid.producer("orders");
    Producer clicks = braid.producer("clicks");
    for (int first = 0; first < count; first += 20) {
      IntStream.range(first, first + 20)
          .boxed()
          .flatMap(
              i ->
                  Stream.of(
                      orders.send(Message.of("o" + i, "", noise(14_000))),
                      clicks.send(Message.of("c" + i, "", noise(6_000)))))
          .toList()
          .forEach(CompletableFuture::join);
      Wait.millis(30);
    }
  }

  private static byte[] noise(int length) {
    byte[] value = new byte[length];
    ThreadLocalRandom.current().nextBytes(value);
    return value;
  }

  private static long freeBytes(LocalNode node) {
    return node.data().toFile().getUsableSpace();
  }

  private static long usedBytes(LocalNode node) {
    File data = node.data().toFile();
    return data.getTotalSpace() - data.getUsableSpace();
  }

  private static long namedBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(RepairsFillTheDiskIT::namedBytes).sum();
  }

  private static void moveToTmpfs(Path data, long bytes) throws Exception {
    Path aside = Files.move(data, data.resolveSibling("aside"));
    Files.createDirectory(data);
    assumeTrue(run("mount", "-t", "tmpfs", "-o", "size=" + bytes, "tmpfs", data.toString()));
    assertThat(run("cp", "-a", aside + "/.", data.toString())).isTrue();
  }

  private static boolean run(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
  }
}
