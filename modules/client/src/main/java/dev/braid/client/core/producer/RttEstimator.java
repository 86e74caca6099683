package dev.braid.client.core.producer;

import dev.braid.protocol.control.WindowedMin;
import dev.braid.protocol.port.Clock;

/** Estimates a producer's median RTT, and its base RTT without queueing. */
final class RttEstimator {
  private static final long SLOWEST_TYPICAL_NANOS = 150 * Clock.MILLISECOND;
  private static final long LATE_NANOS = 10 * Clock.MILLISECOND;

  private final WindowedMin direct = new WindowedMin();

  /** The extra hop is no queue, and must not be reported as one. */
  private final WindowedMin relayed = new WindowedMin();

  private WindowedMin latest = direct;
  private long typical = 8 * Clock.MILLISECOND;

  /**
   * Never below the base RTT: on a long path, pipelined answers come close together, but the first
   * takes a whole RTT.
   */
  long typicalNanos() {
    return Math.max(typical, latest.value());
  }

  /** Whether a round trip was well above the median. */
  boolean isLate(long tripNanos) {
    return tripNanos > typicalNanos() + Math.max(typicalNanos() / 2, LATE_NANOS);
  }

  /** Steps towards the median, which one slow node does not move. */
  void onAnswer(long silenceNanos) {
    long step = Math.max(typical, Clock.MILLISECOND) / 8;
    typical = Math.min(typical + (silenceNanos > typical ? step : -step), SLOWEST_TYPICAL_NANOS);
  }

  /** Karn's rule: only for a send that went once, or the answer might be to an earlier attempt. */
  void onTrip(long now, long nanos, boolean byRelay) {
    latest = byRelay ? relayed : direct;
    latest.add(now, nanos);
  }

  long queuedNanos(long tripNanos, boolean byRelay) {
    return (byRelay ? relayed : direct).excess(tripNanos);
  }
}
