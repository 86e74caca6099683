package dev.braid.broker.group;

import dev.braid.protocol.port.Clock;

/**
 * The least that a figure has been for the last second or two: a rise counts once it has lasted.
 */
final class RecentMinimum {
  private static final long PERIOD_NANOS = Clock.SECOND;

  private long least;
  private long leastBefore;
  private long periodEndsAt;

  void observe(long value, long now) {
    if (now >= periodEndsAt) {
      leastBefore = least;
      least = value;
      periodEndsAt = now + PERIOD_NANOS;
    }
    least = Math.min(least, value);
  }

  long value() {
    return Math.min(least, leastBefore);
  }
}
