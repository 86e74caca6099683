package dev.braid.protocol.control;

import dev.braid.protocol.port.Clock;

/**
 * The minimum sample over the last one or two seconds that had samples, like BBR's min_rtt. Given
 * RTTs, it estimates the delay without queueing, and adapts when a route gets longer.
 */
public final class WindowedMin {
  private static final long PERIOD_NANOS = Clock.SECOND;

  private long current;
  private long previous;
  private long periodEndsAt;
  private boolean empty = true;

  /**
   * A minimum that stays 0 for its first period, so that a high first sample counts only if it
   * persists.
   */
  public static WindowedMin startingAtZero() {
    WindowedMin min = new WindowedMin();
    min.empty = false;
    return min;
  }

  public void add(long now, long sample) {
    if (empty || now >= periodEndsAt) {
      previous = empty ? sample : current;
      current = sample;
      periodEndsAt = now + PERIOD_NANOS;
      empty = false;
    }
    current = Math.min(current, sample);
  }

  /** The minimum, or 0 until there is a sample. */
  public long value() {
    return Math.min(current, previous);
  }

  /** How far a sample is above the minimum. For an RTT, that is the queueing delay. */
  public long excess(long sample) {
    return empty ? 0 : Math.max(0, sample - value());
  }
}
