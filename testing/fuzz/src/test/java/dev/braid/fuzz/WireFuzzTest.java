package dev.braid.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import org.junit.jupiter.params.provider.ArgumentsSource;

class WireFuzzTest {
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
