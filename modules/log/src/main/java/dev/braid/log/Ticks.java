package dev.braid.log;

import dev.braid.protocol.port.Clock;

/** The schedule of a node's periodic tasks. The timers are aligned, so they share one wake-up. */
public final class Ticks {
  public static final long NANOS = 50 * Clock.MILLISECOND;

  /** Every second tick. An idle node wakes only for these. */
  public static final long HEARTBEAT_NANOS = 2 * NANOS;

  private Ticks() {}

  public static long untilNext(Clock clock, boolean idle) {
    return clock.untilNext(idle ? HEARTBEAT_NANOS : NANOS);
  }
}
