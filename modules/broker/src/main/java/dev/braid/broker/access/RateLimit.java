package dev.braid.broker.access;

import dev.braid.protocol.port.Clock;

/** An amount that may be spent in each second. */
final class RateLimit {
  private final long perSecond;
  private long spent;
  private long renewedAt;

  RateLimit(long perSecond) {
    this.perSecond = perSecond;
  }

  /** False if that is more than is left. */
  boolean spend(long amount, long now) {
    if (now - renewedAt >= Clock.SECOND) {
      renewedAt = now;
      spent = 0;
    }
    spent += amount;
    return spent <= perSecond;
  }

  /** In the current second. */
  long spent() {
    return spent;
  }
}
