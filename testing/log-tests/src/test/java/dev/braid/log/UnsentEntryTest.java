package dev.braid.log;

import static dev.braid.log.Cluster.ROOMY;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier version's leader could write an entry of any size, and fail to send it. */
class UnsentEntryTest {
  private static final String FIRST = Segment.logFile(1);
  private static final Codec<LogMessage> CODEC = Codec.of(LogMessage.class);

  /** One follower lacks the small entries before it too. */
  @ParameterizedTest
  @ValueSource(ints = {(32 << 20) - 10_000, 32 << 20, (32 << 20) + 1, 35_000_000})
  void anEntryOfAnySizeAtTheEndOfOneReplicaStopsNoLog(int length) {
    Cluster cluster = new Cluster(ROOMY);
    cluster.isolate(cluster.node(3));
    cluster.write(1_500);
    cluster.nodes.forEach(node -> node.machine.kill());
    appendEntry(cluster.node(1), length);
    cluster.lose = letter -> CODEC.encode(letter.message()).length > Limits.FRAME_BYTES;
    cluster.nodes.forEach(Node::start);

    cluster.write(1);
    cluster.awaitAgreement();
  }

  private static void appendEntry(Node node, int length) {
    byte[] segment = node.read(files -> files.readAll(FIRST).orElseThrow());
    int at = segment.length - Node.FRAME_BYTES;
    ByteBuffer entry = ByteBuffer.wrap(Arrays.copyOfRange(segment, at, at + length));
    entry.putInt(4, length).putLong(12, entry.getLong(12) + 1);
    node.tamper(folder -> folder.write(FIRST, segment.length, Checksum.stamp(entry.array())));
  }
}
