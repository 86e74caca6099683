package dev.braid.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.lane.Lanes;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.OtherFormatException;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.ReplicaId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.provider.ArgumentsSource;

/** What a node reads from its disk. Targets add the checksums, which a fuzzer would never guess. */
class DiskFuzzTest {
  private static final int LOG = 7;
  private static final byte[] GENESIS =
      Checkpoint.genesis(List.of(new ReplicaId(1, 0))).encode(Format.CURRENT);
  private static final Codec<Change> CHANGE = Codec.of(Change.class);

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void entry(byte[] rest) {
    try {
      Entry entry = Entry.parse(LOG, frame(rest));
      assertThat(entry.commitIndex()).isLessThan(entry.index());
      assertThat(entry.change() != null).isEqualTo(entry.kind() == Entry.Kind.MEMBERS);
    } catch (MalformedException | OtherFormatException refused) {
      // The only failures that a decoder is allowed.
    }
  }

  /**
   * Whatever follows a good entry, in its segment or as the next, recovery ends and keeps it, or
   * refuses an entry whose checksum is sound.
   */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void segment(byte[] rest) {
    ByteWriter header = new ByteWriter().int64(1).int32(5).int32(1).int64(0).int8(1).int8(0);
    byte[] good = frame(header.int64(0).int64(0).int64(0).finish());
    for (byte[] after : List.of(rest, frame(rest))) {
      byte[] first =
          new ByteWriter().raw(good, 0, good.length).raw(after, 0, after.length).finish();
      Map<String, byte[]> files =
          Map.of(Checkpoint.FILE, GENESIS, Segment.logFile(1), first, Segment.logFile(2), after);
      try {
        assertThat(new Recovery(LOG, 1, new FixedFiles(files)).term()).isGreaterThanOrEqualTo(5);
      } catch (OtherFormatException refused) {
        assertThat(Checksum.isStamped(after, 0, ByteBuffer.wrap(after).getInt(4))).isTrue();
      }
    }
  }

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void checkpoint(byte[] body) {
    byte[] file = Checksum.stamp(new ByteWriter().int32(0).raw(body, 0, body.length).finish());
    Checkpoint found;
    try {
      found = Checkpoint.decode(file).orElse(null);
    } catch (OtherFormatException refused) {
      return;
    }
    if (found != null) {
      assertThat(Checkpoint.decode(found.encode(Format.CURRENT))).isPresent();
    }
  }

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void lanesState(byte[] state) {
    try {
      assertThat(new Lanes(LOG, state, Format.CURRENT).all())
          .hasSizeLessThanOrEqualTo(state.length);
    } catch (MalformedException refused) {
      // As above.
    }
  }

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void directory(byte[] bytes) {
    Decoders.refusesOrRoundTrips(ClusterMetadata.Image.CODEC, bytes);
    Decoders.refusesOrRoundTrips(CHANGE, bytes);
  }

  /** A frame whose checksum, length and log are right. */
  private static byte[] frame(byte[] rest) {
    ByteWriter out = new ByteWriter().int32(0).int32(12 + rest.length).int32(LOG);
    return Checksum.stamp(out.raw(rest, 0, rest.length).finish());
  }
}
