package trial;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerHandle;

/** One ledger with at most two entries in flight; arrivals gather into the next entry. */
final class BatchingLog {
  private static final int MAX_IN_FLIGHT = 2;
  private static final int MAX_ENTRY_BYTES = 1 << 20;
  private static final int RECORD_BYTES = 1 + Generator.MESSAGE_BYTES;
  private static final long MAX_BACKLOG = (400L << 20) / RECORD_BYTES;

  final LedgerHandle ledger;
  private final ByteBufAllocator allocator;
  private final Histogram micros;
  private final ArrayDeque<Batch> waiting = new ArrayDeque<>();

  /** One sender at a time, so that entries keep their order. */
  private volatile boolean sending;

  private int inFlight;
  private long backlog;
  private long lost;

  private static final class Batch {
    ByteBuf bytes;
    long[] intended = new long[16];
    int count;
  }

  BatchingLog(LedgerHandle ledger, ByteBufAllocator allocator, Histogram micros) {
    this.ledger = ledger;
    this.allocator = allocator;
    this.micros = micros;
  }

  synchronized void offer(int lane, long intendedNanos, byte[] source, int offset) {
    if (backlog >= MAX_BACKLOG) {
      lost++;
      return;
    }
    Batch batch = waiting.peekLast();
    if (batch == null || batch.bytes.readableBytes() + RECORD_BYTES > MAX_ENTRY_BYTES) {
      batch = new Batch();
      batch.bytes = allocator.directBuffer(4096);
      waiting.add(batch);
    }
    if (batch.count == batch.intended.length) {
      batch.intended = Arrays.copyOf(batch.intended, batch.count * 2);
    }
    batch.intended[batch.count++] = intendedNanos;
    batch.bytes.writeByte(lane).writeBytes(source, offset, Generator.MESSAGE_BYTES);
    backlog++;
  }

  /**
   * Calls the client outside this object's monitor: its callbacks run under the client's own locks.
   */
  void send() {
    for (Batch batch; (batch = take()) != null; sending = false) {
      ledger.asyncAddEntry(
          batch.bytes, (rc, _, _, context) -> completed(rc, (Batch) context), batch);
    }
  }

  private synchronized Batch take() {
    if (sending || inFlight == MAX_IN_FLIGHT || waiting.isEmpty()) {
      return null;
    }
    sending = true;
    inFlight++;
    return waiting.poll();
  }

  private void completed(int rc, Batch batch) {
    long now = System.nanoTime();
    boolean ok = rc == BKException.Code.OK;
    synchronized (this) {
      inFlight--;
      backlog -= batch.count;
      lost += ok ? 0 : batch.count;
    }
    send();
    if (ok) {
      synchronized (micros) {
        for (int i = 0; i < batch.count; i++) {
          micros.recordValue((now - batch.intended[i]) / 1000);
        }
      }
    }
  }

  /** Messages refused because the backlog was full, or failed by the client. */
  synchronized long lost() {
    return lost;
  }

  synchronized long backlog() {
    return backlog;
  }
}
