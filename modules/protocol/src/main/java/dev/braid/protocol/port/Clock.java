package dev.braid.protocol.port;

/** Time, as state machines are handed it. */
public interface Clock {
  long MILLISECOND = 1_000_000;
  long SECOND = 1_000 * MILLISECOND;

  /**
   * Monotonic and positive. Comparable only with other readings on the same host. On a node's loop
   * it stands still within a task, so a figure that follows it cannot change in the midst of a
   * sort.
   */
  long nanos();

  /** The time until the next multiple of a period. Timers that keep to it share their wake-ups. */
  default long untilNext(long periodNanos) {
    return periodNanos - nanos() % periodNanos;
  }

  /** This machine's wall clock, since 1970. It may be wrong, and may jump either way. */
  long wallMillis();
}
