package dev.braid.broker.access;

import dev.braid.protocol.port.Clock;

/** A fixed-window rate limiter, with windows of one second. */
final class RateLimit {
  private final long perSecond;
  private long spent;
  private long renewedAt;

  RateLimit(long perSecond) {
    this.perSecond = perSecond;
  }

  /** Returns false if the amount exceeds what is left in this second. */
  boolean spend(long amount, long now) {
    if (now - renewedAt >= Clock.SECOND) {
      renewedAt = now;
      spent = 0;
    }
    spent += amount;
    return spent <= perSecond;
  }

  /** The amount spent in the current second. */
  long spent() {
    return spent;
  }
}
