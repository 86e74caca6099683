package dev.braid.broker.relay;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers a producer's batch in one packet. Appends that lingered go to several leaders, whose
 * replies are held until the last has come, or the first has waited long enough. Any other reply
 * leaves at once, and takes the held ones with it.
 */
final class ReplyBatches {

  /** Bounds what is held for a client. An acknowledgement takes about 20. */
  private static final int MAX_HELD_BYTES = 512;

  private final Loop loop;
  private final Runnable sendDue = this::sendDue;

  /** Oldest first. Some have been sent already. */
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  private record HeldReply(byte[] frame, long since) {}

  private static final class Batch {
    final Recipient recipient;
    final long dueAt;
    final List<HeldReply> replies = new ArrayList<>(4);
    int bytes;

    Batch(Recipient recipient, long dueAt) {
      this.recipient = recipient;
      this.dueAt = dueAt;
    }
  }

  ReplyBatches(Loop loop) {
    this.loop = loop;
  }

  /** One client of the relay. */
  final class Recipient {
    private final Consumer<byte[]> connection;

    /** An estimate, since a request may get no reply, or two. A timeout resets it. */
    private int expected;

    /** Null if no reply is held. */
    private Batch held;

    Recipient(Consumer<byte[]> connection) {
      this.connection = connection;
    }

    void expectReply() {
      expected++;
    }

    void send(byte[] reply, boolean lingered) {
      expected = lingered ? Math.max(0, expected - 1) : expected;
      int bytes = reply.length + (held == null ? 0 : held.bytes);
      if (!lingered || expected == 0 || bytes > MAX_HELD_BYTES) {
        flush();
        connection.accept(reply);
        return;
      } else if (held == null) {
        held = new Batch(this, loop.nanos() + Limits.REPLY_HOLD_NANOS);
        enqueue(held);
      }
      held.replies.add(new HeldReply(reply, loop.nanos()));
      held.bytes = bytes;
    }

    private void flush() {
      if (held != null) {
        for (HeldReply reply : held.replies) {
          int millis = (int) ((loop.nanos() - reply.since) / Clock.MILLISECOND);
          if (millis > 0) { // Or the producer would take the wait for congestion.
            connection.accept(Reply.CODEC.encode(new Reply.Held(millis)));
          }
          connection.accept(reply.frame);
        }
        held = null;
      }
    }
  }

  private void enqueue(Batch batch) {
    if (batches.isEmpty()) {
      loop.schedule(Limits.REPLY_HOLD_NANOS, sendDue);
    }
    batches.add(batch);
  }

  private void sendDue() {
    long now = loop.nanos();
    while (!batches.isEmpty()) {
      Batch batch = batches.peek();
      if (batch.recipient.held == batch && batch.dueAt > now) {
        loop.schedule(Math.max(batch.dueAt - now, Clock.MILLISECOND), sendDue);
        return;
      } else if (batch.recipient.held == batch) {
        batch.recipient.expected = 0;
        batch.recipient.flush();
      }
      batches.remove();
    }
  }
}
