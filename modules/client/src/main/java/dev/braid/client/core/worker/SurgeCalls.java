package dev.braid.client.core.worker;

import dev.braid.protocol.port.Clock;

/**
 * Keeps calls short while a worker has both surges and usual traffic, which must wait for the call
 * under way. Guarded by its {@link Inbox}.
 */
final class SurgeCalls {
  private static final long SHORT_NANOS = 15 * Clock.MILLISECOND;

  /** A call is at least this many times its fixed cost, so that under a fifth is lost to that. */
  private static final int FIXED_COSTS = 6;

  private static final long USUAL_NANOS = 10 * Clock.SECOND;

  private final HandlerLimits limits;
  private final HandlerTimer timer;
  private boolean hasHadUsual;
  private long usualAt;
  private boolean isHalved;

  SurgeCalls(HandlerLimits limits, HandlerTimer timer) {
    this.limits = limits;
    this.timer = timer;
  }

  void onUsual(long now) {
    hasHadUsual = true;
    usualAt = now;
  }

  /** The size up to which surges may fill the next call. */
  int limit(long now) {
    int most = timer.messagesIn(Math.max(SHORT_NANOS, FIXED_COSTS * timer.fixedNanos()));
    if (most == limits.batch() || !hasHadUsual || now - usualAt > USUAL_NANOS) {
      return limits.batch();
    }
    return isHalved ? (most + 1) / 2 : most;
  }

  /** Every other call is half as long, since calls of one size would hide their fixed cost. */
  void onCall() {
    isHalved = !isHalved;
  }
}
