package dev.braid.broker.cluster;

import dev.braid.protocol.port.Clock;

/** Notices when the node's own loop runs late, as it does on a busy machine. */
public final class LoopStalls {
  private static final long LATE_NANOS = 20 * Clock.MILLISECOND;
  private static final long MEMORY_NANOS = 500 * Clock.MILLISECOND;

  private final Clock clock;
  private long dueAt = Long.MAX_VALUE;
  private long stalledUntil = Long.MIN_VALUE;

  public LoopStalls(Clock clock) {
    this.clock = clock;
  }

  public void onTick(long untilNextNanos) {
    stalledUntil = isOverdue() ? clock.nanos() + MEMORY_NANOS : stalledUntil;
    dueAt = clock.nanos() + untilNextNanos;
  }

  /** Whether a tick has been late lately, or is late now. */
  public boolean hasStalled() {
    return isOverdue() || clock.nanos() < stalledUntil;
  }

  private boolean isOverdue() {
    return clock.nanos() - LATE_NANOS > dueAt;
  }
}
