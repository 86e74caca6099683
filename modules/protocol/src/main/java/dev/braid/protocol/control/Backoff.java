package dev.braid.protocol.control;

import java.util.random.RandomGenerator;

/** Truncated exponential backoff: the pause doubles with each failure, up to a limit. */
public record Backoff(long firstNanos, long longestNanos) {
  /** A failure count that reaches any limit. */
  public static final int MANY_FAILURES = Long.SIZE;

  /** The pause after the given number of earlier failures, starting from 0. */
  public long nanos(int earlierFailures) {
    return (long) Math.min((double) longestNanos, Math.scalb((double) firstNanos, earlierFailures));
  }

  /** The pause with jitter of 50% either way, so that many clients do not retry at once. */
  public long jitteredNanos(int earlierFailures, RandomGenerator random) {
    long nanos = nanos(earlierFailures);
    return nanos / 2 + random.nextLong(nanos);
  }
}
