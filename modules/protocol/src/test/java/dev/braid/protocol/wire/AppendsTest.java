package dev.braid.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class AppendsTest {
  private static final int TOPIC = 3;

  @Test
  void aConfirmationIsSentOnlyInAFormatThatHasIt() {
    Request.Appends whole = withFloor(9, null).finishRequest(7);

    assertThat(withFloor(9, null).finish(7, 6)).isEqualTo(Request.CODEC.encode(whole, 6));
    assertThat(withFloor(9, null).finish(7, 5)).isEqualTo(withFloor(9, null).finish());
    assertThat(whole.first().copy().confirmed()).isEqualTo(7);
  }

  @Test
  void aFrameCannotConfirmWhatItAwaits() {
    withFloor(9, null).finishRequest(9).validate();

    Numbering named = new Numbering(1, 0, Numbering.NONE, Range.ALL, 1_000);
    for (Request.Appends unsound :
        List.of(
            withFloor(9, null).finishRequest(10),
            withFloor(9, null).finishRequest(-1),
            withFloor(9, named).finishRequest(1))) {
      assertThatThrownBy(unsound::validate).hasMessageContaining("confirms");
    }
  }

  private static AppendsWriter withFloor(long floor, Numbering numbering) {
    AppendsWriter out = new AppendsWriter(TOPIC);
    new Fields(1, floor, floor, 0, 0, 0, false, 0, numbering, 5).addTo(out);
    return out;
  }

  private record Fields(
      long lane,
      long sequence,
      long floor,
      int digest,
      long stampMillis,
      int round,
      boolean resent,
      int delayMillis,
      Numbering numbering,
      long producer) {
    static Fields of(long producer, long sequence, Numbering numbering) {
      return new Fields(1, sequence, 0, 0, 0, 0, false, 0, numbering, producer);
    }

    static Fields at(AppendsReader in) {
      return new Fields(
          in.lane(),
          in.sequence(),
          in.floor(),
          in.digest(),
          in.stampMillis(),
          in.round(),
          in.resent(),
          in.delayMillis(),
          in.numbering(),
          in.producer());
    }

    void addTo(AppendsWriter out) {
      byte[] record = recordOf(producer);
      byte[] ring = new byte[record.length + 9];
      System.arraycopy(record, 0, ring, 5, record.length);
      out.add(
          lane,
          sequence,
          floor,
          digest,
          stampMillis,
          round,
          resent,
          delayMillis,
          numbering,
          ring,
          5,
          record.length);
    }
  }

  /** The fields have few values, so that each is often the only one that differs from the last. */
  @Property(tries = 200)
  void eachFrameOfAWriterReadsBackAsItWasWritten(@ForAll long seed) {
    Random random = new Random(seed);
    AppendsWriter out = new AppendsWriter(TOPIC);
    for (int frame = 0; frame < 3; frame++) {
      List<Fields> written = new ArrayList<>();
      for (int left = random.nextInt(100); left >= 0; left--) {
        Numbering numbering =
            random.nextBoolean() ? null : new Numbering(random.nextInt(), 1, 2, new Range(3, 4), 5);
        written.add(
            new Fields(
                random.nextInt(2),
                random.nextInt(3),
                random.nextInt(2),
                random.nextInt(),
                random.nextInt(3),
                random.nextInt(2),
                random.nextBoolean(),
                random.nextInt(2),
                numbering,
                random.nextLong()));
      }
      written.forEach(it -> it.addTo(out));

      List<Fields> read = new ArrayList<>();
      AppendsReader in = ((Request.Appends) Request.CODEC.decode(out.finish())).reader();
      while (in.next()) {
        read.add(Fields.at(in));
        assertThat(Fields.at(in.copy().first())).isEqualTo(Fields.at(in));
      }

      assertThat(in.topic()).isEqualTo(TOPIC);
      assertThat(read).isEqualTo(written);
    }
  }

  @Test
  void anAppendThatContinuesARunAddsSixBytesToASmallRecord() {
    AppendsWriter out = new AppendsWriter(TOPIC);
    Fields.of(7, 0, null).addTo(out);
    int before = out.size();
    Fields.of(7, 1, null).addTo(out);

    assertThat(out.size() - before).isEqualTo(recordOf(7).length + 6);
  }

  @Test
  void aFrameHasOneSender() {
    frameOf(Fields.of(7, 0, ownedBy(1)), Fields.of(7, 1, ownedBy(1))).validate();

    assertMalformed(frameOf(Fields.of(7, 0, null), Fields.of(8, 1, null)), "two producers");
    assertMalformed(frameOf(Fields.of(7, 0, null), Fields.of(7, 1, ownedBy(1))), "two producers");
    assertMalformed(frameOf(Fields.of(7, 0, ownedBy(1)), Fields.of(7, 1, null)), "two producers");
    assertMalformed(
        frameOf(Fields.of(7, 0, ownedBy(1)), Fields.of(7, 1, ownedBy(2))), "two producers");
  }

  @Test
  void aWriterHasRoomForAsManyAsANodeTakes() {
    AppendsWriter full = new AppendsWriter(TOPIC);
    AppendsWriter over = new AppendsWriter(TOPIC);
    Fields.of(7, 0, null).addTo(over);
    for (long sequence = 1; full.hasRoomFor(recordOf(7).length); sequence++) {
      Fields.of(7, sequence, null).addTo(full);
      Fields.of(7, sequence, null).addTo(over);
    }

    full.finishRequest().validate();
    assertMalformed(over.finishRequest(), "more than 1024 appends");
  }

  @Test
  void acknowledgementsThatEndMidwayAreRefusedBeforeAnyIsRead() {
    ByteSlice rows =
        new AcksWriter()
            .add(1, 2, 3, false, 0, null)
            .add(4, 5, 6, true, 70, NumberOutcome.DUPLICATE)
            .finish()
            .rows();

    assertThatThrownBy(() -> new Reply.Acks(new ByteSlice(rows.bytes(), 0, rows.length() - 1)))
        .isInstanceOf(MalformedException.class);
  }

  private static Numbering ownedBy(int owner) {
    return new Numbering(owner, 0, Numbering.NONE, Range.ALL, 1);
  }

  private static byte[] recordOf(long producer) {
    return Records.encode(new MessageId(producer, 0), Message.of("k", "s", new byte[1]));
  }

  private static Request.Appends frameOf(Fields... appends) {
    AppendsWriter out = new AppendsWriter(TOPIC);
    List.of(appends).forEach(it -> it.addTo(out));
    return out.finishRequest();
  }

  private static void assertMalformed(Request.Appends frame, String why) {
    assertThatThrownBy(frame::validate)
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(why);
  }
}
