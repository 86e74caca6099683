package dev.braid.broker.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.AppendsWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Test
  void aCommandThatNoEntryCanHoldIsLeftOut() {
    Batch batch = new Batch(LogClock.ZERO, Format.CURRENT);

    assertThat(batch.add(sealOf(Entry.MAX_BODY_BYTES / 2))).isTrue();
    assertThat(batch.add(sealOf(Entry.MAX_BODY_BYTES / 2))).isFalse();
    assertThat(batch.size()).isLessThan(Entry.MAX_BODY_BYTES);
  }

  /** Each append differs from a run's next in at most one field, and a wrong digest stays wrong. */
  @Test
  void appendsAreReadAsTheyWereSentWhateverTheyShare() {
    Random random = new Random(1);
    AppendsWriter frame = new AppendsWriter(1);
    List<List<Long>> sent = new ArrayList<>();
    long lane = 1;
    long floor = 0;
    long stamp = 0;
    int digest = 0;
    for (long sequence = 0; sent.size() < 1_000; sequence++) {
      byte[] record =
          Records.encode(new MessageId(1, sequence), Message.of("k", "s" + sequence, new byte[3]));
      digest = Records.digest(digest, record, 0, record.length);
      switch (random.nextInt(10)) {
        case 0 -> lane++;
        case 1 -> sequence++;
        case 2 -> floor = sequence;
        case 3 -> floor = Math.max(0, sequence - 1);
        case 4 -> stamp++;
        case 5 -> digest++;
        default -> {}
      }
      frame.add(lane, sequence, floor, digest, stamp, 0, false, 0, null, record, 0, record.length);
      long position = Records.position(record, 0, record.length);
      long term = Records.digestTerm(record, 0, record.length);
      sent.add(List.of(lane, sequence, floor, stamp, (long) digest, position, term));
    }
    Batch batch = new Batch(LogClock.ZERO, Format.CURRENT);
    for (AppendsReader in = frame.finishRequest().reader(); in.next(); ) {
      batch.add(new Append(in));
      if (random.nextInt(10) == 0) {
        batch.add(Batch.NOTHING);
      }
    }
    assertThat(appendsIn(batch.body().finishBehind(new byte[Entry.HEADER_BYTES]))).isEqualTo(sent);
  }

  private static List<List<Long>> appendsIn(byte[] entry) {
    List<List<Long>> read = new ArrayList<>();
    Batch.read(
        entry,
        Format.CURRENT,
        new Batch.Visitor() {
          @Override
          public void onAppend(Batch.Sequenced it, int at, int length) {
            long digest = it.digest;
            long position = it.position();
            long term = it.digestTerm();
            read.add(
                List.of(it.lane, it.sequence, it.floor, it.stampMillis, digest, position, term));
          }

          @Override
          public void onClock(LogClock clock) {}

          @Override
          public void onNumbered(Batch.Numbered append, int at, int length) {}

          @Override
          public void onCommand(Command command) {}
        });
    return read;
  }

  private static Command sealOf(int bytes) {
    return new Command.SealLanes(
        Seal.Kind.SPLIT, List.of(), List.of(), List.of(), List.of(), "x".repeat(bytes), List.of());
  }
}
