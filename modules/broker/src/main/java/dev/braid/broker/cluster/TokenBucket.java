package dev.braid.broker.cluster;

import dev.braid.protocol.model.Resource;
import dev.braid.protocol.port.Clock;

/**
 * Limits and measures a rate, by the generic cell rate algorithm. Anything may be spent while there
 * is no debt, so an amount that is larger than the burst still gets through.
 */
public final class TokenBucket {
  private final long burstNanos;
  private double nanosPerUnit;
  private long debtFreeAt = Long.MIN_VALUE;

  private long secondBegan;
  private long thisSecond;
  private long lastSecond;

  TokenBucket(long burstNanos) {
    this.burstNanos = burstNanos;
  }

  void setRate(long perSecond) {
    double updated = perSecond == Resource.UNLIMITED ? 0 : (double) Clock.SECOND / perSecond;
    debtFreeAt = updated == nanosPerUnit ? debtFreeAt : Long.MIN_VALUE;
    nanosPerUnit = updated;
  }

  public boolean hasTokens(long now) {
    return debtFreeAt <= now;
  }

  public void spend(long amount, long now) {
    debtFreeAt = Math.max(debtFreeAt, now - burstNanos) + (long) (amount * nanosPerUnit);
    advanceTo(now);
    thisSecond += amount;
  }

  /** What was spent in the last whole second. */
  long rate(long now) {
    advanceTo(now);
    return lastSecond;
  }

  private void advanceTo(long now) {
    if (now - secondBegan >= Clock.SECOND) {
      lastSecond = now - secondBegan < 2 * Clock.SECOND ? thisSecond : 0;
      thisSecond = 0;
      secondBegan = now - (now - secondBegan) % Clock.SECOND;
    }
  }
}
