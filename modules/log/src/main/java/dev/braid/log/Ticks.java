package dev.braid.log;

import dev.braid.protocol.port.Clock;

/** When a node does its chores. They all keep to the same instants, and so share a wake-up. */
public final class Ticks {
  public static final long NANOS = 50 * Clock.MILLISECOND;

  /** Every other tick, which is all that an idle node wakes for. */
  public static final long HEARTBEAT_NANOS = 2 * NANOS;

  private Ticks() {}

  public static long untilNext(Clock clock, boolean idle) {
    return clock.untilNext(idle ? HEARTBEAT_NANOS : NANOS);
  }
}
