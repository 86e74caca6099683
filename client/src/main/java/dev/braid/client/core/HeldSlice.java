package dev.braid.client.core;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.TreeMap;

/**
 * A slice that a worker holds. Guarded by its {@link Inbox}, but for what the handler's thread
 * reads between calls.
 */
final class HeldSlice {
  /** Pages that may wait for an earlier one. More are dropped, and sent again. */
  private static final int EARLY_PAGES = 256;

  private static final long REPORT_NANOS = Clock.MILLISECOND;
  private static final int REPORT_BYTES = 64 << 10;

  /** With this much in hand it is reading a backlog, and the leader need only keep it supplied. */
  private static final int BACKLOG_BYTES = 128 << 10;

  final long grant;
  private final ArrayDeque<Reply.Deliver> pages = new ArrayDeque<>();
  private final TreeMap<Long, Reply.Deliver> early = new TreeMap<>();

  /** The node that leads its lane, as far as this worker knows. */
  int node;

  private long queuedBytes;
  long received;
  volatile long handled;
  volatile long leaseUntil;
  volatile boolean revoked;
  long leasedAt;
  long retryAt;
  int failures;

  // What the leader has yet to hear of.
  long unreportedNanos;
  private long unreportedBytes;
  long reportedMark = -1;

  /** The first page's messages, once decoded. Touched only by the handler's thread. */
  ArrayDeque<Delivery> decoded;

  HeldSlice(long grant, long offset, long now) {
    this.grant = grant;
    this.received = offset;
    this.handled = offset;
    this.leasedAt = now;
  }

  void receive(Reply.Deliver deliver) {
    if (deliver.page().from() > received) {
      if (early.size() < EARLY_PAGES) {
        early.put(deliver.page().from(), deliver);
      }
      return;
    }
    if (deliver.page().to() > received || deliver.urgent()) {
      pages.add(deliver);
      queuedBytes += deliver.page().items().length;
      received = Math.max(received, deliver.page().to());
    }
    while (!early.isEmpty() && early.firstKey() <= received) {
      receive(early.pollFirstEntry().getValue());
    }
  }

  boolean isRunnable(long now) {
    return !pages.isEmpty() && !revoked && now < leaseUntil && now >= retryAt;
  }

  Reply.Deliver page() {
    return pages.peek();
  }

  void finishPage() {
    Page page = pages.poll().page();
    handled = Math.max(handled, page.to());
    unreportedBytes += page.items().length;
    queuedBytes -= page.items().length;
    decoded = null;
  }

  boolean isWorthReporting() {
    return queuedBytes > BACKLOG_BYTES
        ? unreportedBytes >= queuedBytes / 4
        : unreportedNanos >= REPORT_NANOS || unreportedBytes >= REPORT_BYTES;
  }

  /** Changes whenever there is progress to report. */
  long mark() {
    return handled + received;
  }

  Request.Progress report() {
    unreportedNanos = 0;
    unreportedBytes = 0;
    reportedMark = mark();
    return new Request.Progress(grant, handled, received);
  }
}
