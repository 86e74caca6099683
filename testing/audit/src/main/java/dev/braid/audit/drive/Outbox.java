package dev.braid.audit.drive;

import static dev.braid.audit.history.History.MILLISECOND;

import dev.braid.api.BraidException;
import dev.braid.api.Message;
import dev.braid.api.NamedProducer;
import dev.braid.api.SendException;
import dev.braid.audit.history.History;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * One copy of an application with a named producer. It crashes with sends in flight, or stops at a
 * failed send, and then replays from before its oldest unconfirmed row.
 */
final class Outbox implements Sender {
  private static final long CRASH_EVERY = 1_300 * MILLISECOND;

  /** Confirmed rows that it replays: more than it sends between crashes, so no seal is missed. */
  private static final int UNDELETED_ROWS = 150;

  private final Supplier<NamedProducer> connect;
  private final Attempts attempts;
  private final BitSet confirmed = new BitSet();
  private NamedProducer producer;
  private long started;
  private int next;

  Outbox(Supplier<NamedProducer> connect, Attempts attempts) {
    this.connect = connect;
    this.attempts = attempts;
  }

  @Override
  public void sendUpTo(long due) {
    try {
      if (producer == null) {
        producer = connect.get();
        started = History.now();
        next = Math.max(0, oldestUnconfirmed() - UNDELETED_ROWS);
      }
      while (next < due) {
        send(next++);
      }
      if (History.now() - started > CRASH_EVERY) {
        abort();
      }
    } catch (BraidException | SendException _) {
      abort();
    }
  }

  private void send(int row) {
    Message message = attempts.begin(row);
    long called = History.now();
    var _ =
        producer
            .send(row, message)
            .whenComplete(
                (receipt, error) -> {
                  if (error == null) {
                    attempts.onSaved(row, called, receipt.id(), receipt.duplicate());
                    confirm(row);
                  } else {
                    attempts.onFailed(row, called, error);
                  }
                });
  }

  private synchronized void confirm(int row) {
    confirmed.set(row);
  }

  private synchronized int oldestUnconfirmed() {
    return confirmed.nextClearBit(0);
  }

  @Override
  public void abort() {
    if (producer != null) {
      producer.abort();
      producer = null;
    }
  }
}
