package dev.braid.protocol.port;

/** The clock that is injected into state machines. */
public interface Clock {
  long MILLISECOND = 1_000_000;
  long SECOND = 1_000 * MILLISECOND;

  /**
   * Monotonic, positive, and comparable only with other readings on the same host. On a node's
   * event loop the value is constant within a task, so a value derived from it cannot change during
   * a sort.
   */
  long nanos();

  /** The time until the next multiple of a period. Timers aligned this way share their wake-ups. */
  default long untilNext(long periodNanos) {
    return periodNanos - nanos() % periodNanos;
  }

  /** This machine's wall clock, since 1970. It may be wrong, and may jump either way. */
  long wallMillis();
}
