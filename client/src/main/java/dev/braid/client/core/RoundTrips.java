package dev.braid.client.core;

import dev.braid.protocol.port.Clock;

/** How long a producer's answers usually take, and how long they take when nothing queues. */
final class RoundTrips {
  private static final long SLOWEST_TYPICAL_NANOS = 150 * Clock.MILLISECOND;

  /** The quickest is forgotten by a millisecond a second, since the way may have grown longer. */
  private static final int FORGETTING = 1_000;

  private long typical = 8 * Clock.MILLISECOND;
  private long quickest = Long.MAX_VALUE / 2;
  private long quickestAt;

  long typicalNanos() {
    return typical;
  }

  /** Steps towards the median, which one slow node does not move. */
  void onAnswer(long silenceNanos) {
    long step = Math.max(typical, Clock.MILLISECOND) / 8;
    typical = Math.min(typical + (silenceNanos > typical ? step : -step), SLOWEST_TYPICAL_NANOS);
  }

  /** Only of a send that went once, or the answer might be to an earlier attempt. */
  void onTrip(long now, long nanos) {
    if (queuedNanos(now, nanos) < 0) {
      quickest = nanos;
      quickestAt = now;
    }
  }

  long queuedNanos(long now, long tripNanos) {
    return tripNanos - quickest - (now - quickestAt) / FORGETTING;
  }
}
