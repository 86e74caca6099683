package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.knownbugs.KnownBug;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A single node is killed while it writes a message whose value looks like entries of its log. The
 * power stays on: an entry is written in pieces of 256 KiB, so a kill can tear it. {@code
 * Recovery.provesSynced} takes the producer's bytes for proof of damage, and the log never opens
 * again. See {@code FramesInMessagesTest}. The control has a wrong checksum in each frame.
 */
@Tag("slow")
class FramesInMessagesIT {
  private static final int KILLS = 12;

  @TempDir Path folder;

  @ParameterizedTest(name = "the frames have right checksums: {0}")
  @ValueSource(booleans = {false, true})
  @KnownBug(value = "frames-in-messages", cases = "true", sometimes = true)
  void aKilledNodeRestarts(boolean stamped) throws IOException {
    Launch launch = Launch.DEFAULT.withSettings(Map.of("http", "off"));
    try (LocalCluster cluster = LocalCluster.found(folder, 1, launch);
        Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
      LocalNode node = cluster.node(1);
      braid.admin().createTopic("uploads", 1, TopicSettings.DEFAULT.withSplitting(false));
      for (int kill = 1; kill <= KILLS; kill++) {
        Producer producer = braid.producer("uploads");
        producer.send(Message.of("file", "", new byte[1])).join();
        killAsItWrites(node, producer, frames(stamped));
        producer.abort();

        node.start();
        try {
          node.awaitReady(Duration.ofSeconds(30));
        } catch (RuntimeException notReady) {
          assertThat(Files.readAllLines(node.log()))
              .as("after kill %d", kill)
              .filteredOn(line -> line.contains(" ERROR "))
              .isEmpty();
          throw notReady;
        }
      }
    }
  }

  private static void killAsItWrites(LocalNode node, Producer producer, byte[] value) {
    File segment =
        Stream.of(node.data().toFile().listFiles((_, name) -> name.startsWith("log-1-")))
            .map(log -> new File(log, "0000000001.log"))
            .findAny()
            .orElseThrow();
    ProcessHandle process = node.process().orElseThrow();
    long before = segment.length();
    var _ = producer.send(Message.of("file", "", value));
    long deadline = System.nanoTime() + Wait.LIMIT.toNanos();
    while (segment.length() < before + 10_000 && System.nanoTime() < deadline) {
      Thread.onSpinWait();
    }
    process.destroyForcibly();
    node.kill();
  }

  private static byte[] frames(boolean stamped) {
    ByteWriter value = new ByteWriter();
    for (int copy = 0; copy < 3_000; copy++) {
      for (long index = 100; index <= 1_000_000; index *= 10) {
        ByteWriter out = new ByteWriter().int32(0).int32(Entry.HEADER_BYTES).int32(1);
        out.int64(index).int32(1).int32(1).int64(0).int8(0).int8(0);
        for (int node = 1; node <= 3; node++) {
          out.int32(node).int32(1);
        }
        byte[] frame = stamped ? Checksum.stamp(out.finish()) : out.finish();
        value.raw(frame, 0, frame.length);
      }
    }
    return value.finish();
  }
}
