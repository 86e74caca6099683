package dev.braid.broker.intake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.lane.Verdict;
import dev.braid.broker.lead.Proposals;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.AppendsWriter;
import dev.braid.protocol.wire.Request;
import org.junit.jupiter.api.Test;

/** A queue counts only its records, so a small one must not keep a large frame alive. */
class ArrivingFrameTest {
  private final AppendsReader in = frameOf(10, 100_000).reader();
  private final ArrivingFrame frame = new ArrivingFrame(_ -> {}, in);
  private final Proposals.Pending small = next();
  private final Proposals.Pending large = next();

  @Test
  void aFrameThatIsQueuedWholeIsNotCopied() {
    frame.onQueued(small, false);
    frame.onQueued(large, false);
    frame.onLogDone();

    assertThat(small.bytes()).isSameAs(in.bytes()).isSameAs(large.bytes());
  }

  @Test
  void aRecordLeavesAFrameWhoseBulkWasRefused() {
    frame.onQueued(small, false);
    frame.onLogDone();

    assertAlone(small);
  }

  @Test
  void aRecordLeavesAFrameWhoseBulkWentToAnotherLog() {
    frame.onQueued(large, false);
    frame.onLogDone();
    frame.onQueued(small, false);
    frame.onLogDone();

    assertAlone(small);
  }

  @Test
  void aDeferredRecordLeavesItsFrame() {
    frame.onQueued(small, true);
    frame.onQueued(large, false);
    frame.onLogDone();

    assertAlone(small);
  }

  @Test
  void aFrameThatIsDeferredWholeIsNotCopied() {
    frame.onQueued(small, true);
    frame.onQueued(large, true);
    frame.onLogDone();
    assertThat(small.bytes()).isSameAs(in.bytes()).isSameAs(large.bytes());
  }

  private static void assertAlone(Proposals.Pending append) {
    assertThat(append.bytes()).hasSize(append.length);
    Records.validate(append.bytes(), append.recordAt(), append.length);
  }

  private Proposals.Pending next() {
    in.next();
    return new Proposals.Pending(in) {
      @Override
      protected Proposals.Pending readNext(byte[] joined, ByteReader from) {
        throw new AssertionError("none has joined it");
      }

      @Override
      protected void onVerdict(Verdict verdict) {}

      @Override
      protected void onLost(boolean mayBeWritten) {}
    };
  }

  private static Request.Appends frameOf(int... valueBytes) {
    AppendsWriter out = new AppendsWriter(1);
    for (int bytes : valueBytes) {
      byte[] record = Records.encode(new MessageId(7, 0), Message.of("k", "s", new byte[bytes]));
      out.add(1, 0, 0, 0, 0, 0, false, 0, null, record, 0, record.length);
    }
    return (Request.Appends) Request.CODEC.decode(out.finish());
  }
}
