package dev.braid.client.core.worker;

import dev.braid.protocol.port.Clock;

/**
 * Notices that this machine has been suspended. The monotonic clock leaves that time out, so the
 * wall clock gains on it. A wall clock that is set ahead looks the same.
 */
final class Suspensions {
  /** Well within the margin by which a leader waits out a lease. */
  private static final long NOISE_MILLIS = 10;

  private final Clock clock;

  /** The most that the wall clock was ahead of the monotonic one, at the last look. */
  private long leadMillis;

  Suspensions(Clock clock) {
    this.clock = clock;
    this.leadMillis = clock.wallMillis() - clock.nanos() / Clock.MILLISECOND;
  }

  /**
   * For how long the machine may have been suspended since this was last asked; usually 0.
   *
   * @param now the monotonic clock, as the caller has just read it
   */
  long takeMillis(long now) {
    long before = leadMillis;
    long wallMillis = clock.wallMillis();
    leadMillis = wallMillis - now / Clock.MILLISECOND;
    if (leadMillis - before <= NOISE_MILLIS) {
      return 0;
    }
    // This thread may only have been held up between its two readings.
    return Math.max(0, wallMillis - clock.nanos() / Clock.MILLISECOND - before - NOISE_MILLIS);
  }
}
