package dev.braid.broker.group;

import dev.braid.protocol.Backoff;
import dev.braid.protocol.port.Clock;

/** When pages that have not arrived are taken for lost. It backs off, since they may be queued. */
final class ResendTimer {
  static final long FIRST_NANOS = Clock.SECOND;
  private static final Backoff WAIT = new Backoff(FIRST_NANOS, 2);

  private long startedAt;
  private int expiries;
  private boolean askedFor;
  private long droppedTo;

  void restart(long now) {
    startedAt = now;
  }

  void onArrived(long now) {
    expiries = 0;
    droppedTo = 0;
    restart(now);
  }

  /** The worker dropped the page that ends at an offset, for want of room, and has room now. */
  void onAskedFor(long to) {
    askedFor = true;
    droppedTo = to;
  }

  /** Where the page ends for which the worker is keeping room; or 0. */
  long droppedTo() {
    return droppedTo;
  }

  boolean isAskedFor() {
    return askedFor;
  }

  void onResent(long now) {
    askedFor = false;
    restart(now);
  }

  /** Says whether it has run out, and if so waits longer the next time. */
  boolean expire(long now) {
    if (now - startedAt <= WAIT.nanos(expiries)) {
      return false;
    }
    expiries++;
    droppedTo = 0;
    return true;
  }
}
