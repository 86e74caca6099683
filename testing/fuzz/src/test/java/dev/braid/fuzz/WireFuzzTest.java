package dev.braid.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.protocol.codec.BigEndian;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.Optional;
import org.junit.jupiter.params.provider.ArgumentsSource;

class WireFuzzTest {
  /** A relayed frame lies between those of other clients. */
  private static final int MARGIN = 32;

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void request(byte[] bytes) {
    Decoders.refusesOrRoundTrips(Request.CODEC, bytes);
  }

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void reply(byte[] bytes) {
    Decoders.refusesOrRoundTrips(Reply.CODEC, bytes);
  }

  /**
   * What the node checks of the first append must hold for all. The checksums are put right, since
   * the fuzzer would seldom get past them.
   */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void appends(byte[] body) {
    byte[] packet = new byte[body.length + 2 * MARGIN];
    System.arraycopy(body, 0, packet, MARGIN, body.length);
    Request.Appends appends = new Request.Appends(new ByteSlice(packet, MARGIN, body.length));
    try {
      for (AppendsReader each = appends.reader(); each.next(); ) {
        int at = each.recordAt();
        assertThat(at).isBetween(MARGIN, MARGIN + body.length - each.recordLength());
        BigEndian.putInt32(packet, at, Checksum.of(packet, at + 4, each.recordLength() - 4));
      }
      appends.validate();
    } catch (MalformedException refused) {
      return;
    }
    for (AppendsReader each = appends.reader(); each.next(); ) {
      assertThat(each.producer()).isPositive().isEqualTo(appends.first().producer());
      assertThat(ownerOf(each)).isEqualTo(ownerOf(appends.first()));
      assertThat(each.floor()).isBetween(0L, each.sequence());
      assertThat(Records.message(packet, each.recordAt(), each.recordLength())).isNotNull();
      each.copy().validate();
    }
  }

  private static Optional<Integer> ownerOf(AppendsReader append) {
    return Optional.ofNullable(append.numbering()).map(Numbering::owner);
  }

  /** A record that a broker accepts and a worker cannot read would stop its lane for good. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void record(byte[] body) {
    byte[] record = Checksum.stamp(new ByteWriter().int32(0).raw(body, 0, body.length).finish());
    try {
      Records.validate(record);
    } catch (MalformedException refused) {
      return;
    }
    byte[] items = new ByteWriter().varint(0).varint(0).bytes(record).finish();
    Delivery delivery = new Page(1, 0, 1, items).deliveries().getFirst();
    assertThat(delivery.id().producer()).isEqualTo(Records.producer(record, 0));
    assertThat(delivery.message().key()).isEqualTo(Records.key(record));
    assertThat(Records.position(record, 0, record.length)).isBetween(0L, Position.END - 1);
  }

  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void page(byte[] items) {
    try {
      assertThat(new Page(1, 0, 1, items).deliveries()).hasSizeLessThanOrEqualTo(items.length);
    } catch (MalformedException refused) {
      // The one failure that a decoder is allowed.
    }
  }
}
