package dev.braid.protocol;

/**
 * A budget for what a delay sets off, such as questions, resends or seals. It starts full. Times
 * are in nanoseconds, on one monotonic clock.
 */
public final class TokenBucket {
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final long refillNanos;
  private final int capacity;

  /** When it held no token, if it had been filling ever since. */
  private long emptyAt = LONG_AGO;

  /** It gains one token in each {@code refillNanos}, and holds {@code capacity} at most. */
  public TokenBucket(long refillNanos, int capacity) {
    Invariant.check(refillNanos > 0 && capacity > 0, "a bucket needs a rate and a capacity");
    this.refillNanos = refillNanos;
    this.capacity = capacity;
  }

  public boolean hasToken(long now) {
    return now - emptyAt >= refillNanos;
  }

  /** Spends a token, if there is one. */
  public boolean take(long now) {
    if (!hasToken(now)) {
      return false;
    }
    emptyAt = Math.max(emptyAt, now - capacity * refillNanos) + refillNanos;
    return true;
  }

  /** Adds tokens, or part of one, for work that succeeded. What does not fit is lost. */
  public void earn(double tokens) {
    emptyAt = Math.max(LONG_AGO, emptyAt - (long) (tokens * refillNanos));
  }
}
