package dev.braid.protocol;

import java.util.random.RandomGenerator;

/** Exponential backoff: a wait that doubles with each failure, up to a limit. Callers count. */
public record Backoff(long firstNanos, int maxDoublings) {
  /** The wait after this many earlier failures. None, or fewer, gives the first wait. */
  public long nanos(int failures) {
    return firstNanos << Math.max(0, Math.min(failures, maxDoublings));
  }

  /** From half of the wait to one and a half times it, so that callers do not retry together. */
  public long jitteredNanos(int failures, RandomGenerator random) {
    long nanos = nanos(failures);
    return nanos / 2 + random.nextLong(nanos);
  }
}
