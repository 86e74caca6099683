package dev.braid.broker.group;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Request;

/**
 * What a slice's worker says of the work that only one call at a time can do. A worker consumes a
 * sub-key's queue long before it has handled it, so {@link SliceSender#workNanos} misses that.
 */
final class SerialWork {
  /** A seal would make all of the lane's keys wait this long. */
  private static final int LONG_MILLIS = 1_000;

  /** A rejoin would stop all of the lane's slices for this long. */
  private static final int BRIEF_MILLIS = 100;

  /** A slice that has changed hands says nothing of its queue until its first call has ended. */
  static final long UNHEARD_NANOS = 3 * Clock.SECOND;

  private int queuedMillis;

  void onProgress(Request.Progress progress) {
    queuedMillis = progress.queuedMillis();
  }

  boolean isLong() {
    return queuedMillis > LONG_MILLIS;
  }

  boolean isBrief() {
    return queuedMillis <= BRIEF_MILLIS;
  }
}
