package dev.braid.broker.cluster;

import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;

/**
 * Measures for how long the node's own loop has run late, as it does on a busy machine. A stall
 * lasts from when a late tick was due, for as long as each tick is late. It may have begun up to a
 * tick sooner, which is too little to make an echo late.
 */
public final class Stalls {
  private static final long LATE_NANOS = 20 * Clock.MILLISECOND;

  /** What a stall held up is still queued for a while after it. */
  private static final long MEMORY_NANOS = 500 * Clock.MILLISECOND;

  private record Stall(long from, long until) {}

  private final Clock clock;

  /** Those that ended within {@link #MEMORY_NANOS}: at most one for each two ticks. */
  private final ArrayDeque<Stall> recent = new ArrayDeque<>();

  private long tickedAt;
  private long dueAt = Long.MAX_VALUE;

  public Stalls(Clock clock) {
    this.clock = clock;
  }

  public void onTick(long untilNextNanos) {
    long now = clock.nanos();
    if (isOverdue(now)) {
      boolean goesOn = !recent.isEmpty() && recent.peekLast().until() == tickedAt;
      recent.add(new Stall(goesOn ? recent.removeLast().from() : dueAt, now));
    }
    while (!recent.isEmpty() && now - recent.peek().until() >= MEMORY_NANOS) {
      recent.remove();
    }
    tickedAt = now;
    dueAt = now + untilNextNanos;
  }

  /** The whole length of the stalls that ended lately, and of one that is under way. */
  public long recentNanos() {
    long now = clock.nanos();
    long nanos = isOverdue(now) ? now - dueAt : 0;
    for (Stall stall : recent) {
      nanos += stall.until() - stall.from();
    }
    return nanos;
  }

  private boolean isOverdue(long now) {
    return now - LATE_NANOS > dueAt;
  }
}
