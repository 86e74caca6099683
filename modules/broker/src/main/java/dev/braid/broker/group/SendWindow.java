package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.control.Backoff;
import dev.braid.protocol.port.Clock;

/**
 * The sliding window of one slice: how far its pages have been sent, and how far its worker says
 * that it has come. {@link Request.Progress} defines the worker's three offsets.
 *
 * <pre>
 * proposed ≤ handled ≤ consumed ≤ sent ≤ scanned,  and  received ≤ sent
 * </pre>
 */
final class SendWindow {
  private static final Backoff RESEND = new Backoff(Clock.SECOND, 4 * Clock.SECOND);

  /** A message that others have overtaken is a straggler once it holds up progress this long. */
  private static final long STRAGGLER_NANOS = 500 * Clock.MILLISECOND;

  private final Credit credit = new Credit();

  /** The highest offset that has been proposed to the log as the slice's progress. */
  private long proposed;

  private long handled;
  private long consumed;
  private long received;
  private long sent;

  /**
   * The offsets from {@link #sent} to here hold nothing for the slice, which is not worth a page.
   */
  private long scanned;

  /** The end of the last page that asked for a report at once; or -1. */
  private long reportAskedAt = -1;

  private long handledAt;
  private long consumedAt;
  private long receivedAt;
  private int resends;

  SendWindow(long offset) {
    proposed = handled = consumed = received = sent = scanned = offset;
  }

  Credit credit() {
    return credit;
  }

  long handled() {
    return handled;
  }

  long consumed() {
    return consumed;
  }

  long sent() {
    return sent;
  }

  long scanned() {
    return scanned;
  }

  boolean hasProgressToPropose() {
    return handled > proposed;
  }

  long takeProgress() {
    proposed = handled;
    return proposed;
  }

  void onProgress(long nowHandled, long nowConsumed, long nowReceived, long now) {
    handledAt = nowHandled > handled || handled == consumed ? now : handledAt;
    handled = Math.max(handled, nowHandled);
    consumedAt = nowConsumed > consumed ? now : consumedAt;
    consumed = Math.max(consumed, Math.max(handled, nowConsumed));
    if (nowReceived > received) {
      received = nowReceived;
      resends = 0;
      receivedAt = now;
    }
    // The worker may have had pages from an earlier leader.
    sent = Math.max(sent, Math.max(consumed, received));
    scanned = Math.max(scanned, sent);
    credit.onProgress(consumed, received, now);
    checkOrder();
  }

  void skipTo(long offset) {
    check(offset >= scanned, "a scan moves forward", offset, scanned);
    scanned = offset;
  }

  void onSent(long to, int bytes, long now) {
    if (to > sent) {
      receivedAt = received == sent ? now : receivedAt;
      consumedAt = consumed == sent ? now : consumedAt;
      sent = to;
      scanned = Math.max(scanned, to);
      credit.spend(to, bytes, now);
    }
  }

  void onReportAsked(long offset) {
    reportAskedAt = offset;
  }

  boolean wasReportAsked(long offset) {
    return reportAskedAt == offset;
  }

  /** A read from disk has ended. The time that it took is not the worker's delay. */
  void onRead(long from, long now) {
    consumedAt = consumed >= from ? now : consumedAt;
    receivedAt = now;
  }

  /** Pages that were sent on an earlier connection may have been lost. */
  void onNewConnection(long now) {
    received = handled;
    rewindTo(handled, now);
  }

  /**
   * Goes back to the first page that the worker lacks, if that is long overdue, and returns whether
   * it did. The timeout backs off exponentially, since the page may only be queued.
   */
  boolean rewindIfOverdue(long now) {
    if (received == sent || now - receivedAt <= RESEND.nanos(resends)) {
      return false;
    }
    resends++;
    rewindTo(received, now);
    return true;
  }

  void rewindTo(long offset, long now) {
    sent = scanned = Math.max(offset, Math.max(consumed, received));
    receivedAt = now;
    reportAskedAt = -1;
    credit.refundBeyond(sent);
    checkOrder();
  }

  /** Whether a slow or failing message holds progress back while later ones are handled. */
  boolean hasStraggler(long now) {
    return handled < consumed && now - handledAt > STRAGGLER_NANOS;
  }

  /** The time since the worker last consumed anything, or was given something to consume. */
  long nanosSinceConsumed(long now) {
    return now - consumedAt;
  }

  private void checkOrder() {
    check(
        proposed <= handled
            && handled <= consumed
            && Math.max(consumed, received) <= sent
            && sent <= scanned,
        "a slice's offsets are in order");
  }
}
