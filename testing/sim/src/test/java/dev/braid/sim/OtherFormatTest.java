package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.broker.node.MetadataFile;
import dev.braid.log.Segment;
import dev.braid.log.store.Entry;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sound file in a format that this version cannot read is refused, and not taken for damage. */
class OtherFormatTest {
  @ParameterizedTest
  @CsvSource({
    "node, directory, 1",
    "log-1, checkpoint, 1",
    "log-1, term, 1",
    "node, directory, 99",
    "log-1, checkpoint, 99"
  })
  void theNodeStopsAndSaysWhy(String prefix, String file, byte format) {
    int at = 4 + (file.equals("directory") ? MetadataFile.BODY_AT : 0);
    assertRefused(
        prefix,
        file,
        bytes -> {
          bytes[at] = format;
          return stamped(file, bytes);
        },
        "'" + file + "', which is in format " + format);
  }

  @ParameterizedTest
  @CsvSource({"node, directory", "log-1, checkpoint", "log-1, term"})
  void soItDoesIfAFileHasMoreThanItKnows(String prefix, String file) {
    assertRefused(
        prefix,
        file,
        bytes -> stamped(file, Arrays.copyOf(bytes, bytes.length + 1)),
        "1 bytes left over");
  }

  @ParameterizedTest
  @CsvSource({"36, 9, no kind of entry is numbered 9", "37, 18, which is in format 9"})
  void andIfAnEntryIsOfAnUnknownKindOrFormat(int at, byte value, String why) {
    assertRefused(
        "log-1",
        Segment.logFile(1),
        bytes -> {
          bytes[at] = value;
          return withFrameStamped(bytes, 0);
        },
        why);
  }

  @Test
  void andIfAnEntryOfTheControllerHasMoreThanItKnows() {
    assertRefused(
        "log-0",
        Segment.logFile(1),
        bytes -> {
          int at = 0;
          while (bytes[at + 36] != 0) { // To the first entry of data.
            at += lengthOf(bytes, at);
          }
          Arrays.fill(bytes, at + Entry.HEADER_BYTES, at + lengthOf(bytes, at), (byte) 0);
          return withFrameStamped(bytes, at);
        },
        "bytes left over");
  }

  /** That release wrote this file. Its format has the same number as c79de7e's. */
  @Test
  void andOnAFolderOf6f46935() throws IOException {
    byte[] old =
        java.nio.file.Files.readAllBytes(Path.of("src/test/resources/directory-of-6f46935"));
    assertRefused(
        "node",
        "directory",
        _ -> old,
        "a layout from before release 0.0.2, such as that of 0.0.1. Start the release that wrote"
            + " it, or see 'braid cluster migrate");
  }

  private static int lengthOf(byte[] log, int frameAt) {
    return ByteBuffer.wrap(log).getInt(frameAt + 4);
  }

  private static byte[] withFrameStamped(byte[] log, int at) {
    return ByteBuffer.wrap(log).putInt(at, Checksum.of(log, at + 4, lengthOf(log, at) - 4)).array();
  }

  private static byte[] stamped(String file, byte[] bytes) {
    int at = file.equals("directory") ? MetadataFile.BODY_AT : 0;
    ByteBuffer.wrap(bytes).putInt(at, Checksum.of(bytes, at + 4, bytes.length - at - 4));
    return Checksum.stamp(bytes);
  }

  private static void assertRefused(
      String prefix, String file, UnaryOperator<byte[]> change, String why) {
    SimCluster cluster = SimCluster.start(3);
    cluster.world().runFor(SECOND);
    SimNode node = cluster.nodes().getFirst();
    SimDisk disk = node.machine().disk();
    node.machine().kill();
    node.machine().boot();
    Folder folder =
        disk.open(disk.folders().stream().filter(it -> it.startsWith(prefix)).findAny().get());
    Files files = (Files) folder;
    byte[] bytes = change.apply(files.readAll(file).orElseThrow());
    SmallFile.replace(folder, file, bytes);
    folder.sync(node.machine()::kill);
    cluster.world().runFor(SECOND);
    List<String> names = files.list();

    node.start();

    assertThatThrownBy(() -> cluster.world().runFor(SECOND))
        .hasMessageContaining("another release's")
        .hasMessageContaining(why);
    assertThat(files.list()).isEqualTo(names);
    assertThat(files.readAll(file).orElseThrow()).isEqualTo(bytes);
  }
}
