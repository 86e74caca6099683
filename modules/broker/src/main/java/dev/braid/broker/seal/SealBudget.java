package dev.braid.broker.seal;

import dev.braid.protocol.TokenBucket;
import dev.braid.protocol.port.Clock;

/**
 * Limits a loop's share of its node's attempts at the seals that may be called off. Each attempt
 * costs other logs two commits, and they are called off most when the cluster is short of time.
 *
 * <p>Merges that fail must not delay relief, so each has its own circuit breaker. A split for heat
 * needs none, since it is never called off.
 */
public record SealBudget(Breaker shedding, Breaker merging) {
  public SealBudget(Clock clock, int shares) {
    this(new Breaker(clock, shares), new Breaker(clock, shares));
  }

  /** Allows many attempts while they succeed. Once all fail, it allows one now and then. */
  public static final class Breaker {
    private static final int BURST = 64;
    private static final long REFILL_NANOS = 20 * Clock.MILLISECOND;
    private static final long TRIAL_NANOS = 2 * Clock.SECOND;

    /** Longer than a trial and the wait for it, so that lasting trouble is not forgotten. */
    private static final long MEMORY_NANOS = 6 * Clock.SECOND;

    private final Clock clock;
    private final long memoryNanos;
    private final TokenBucket attempts;
    private final TokenBucket trials;
    private long sealedAt = Long.MIN_VALUE;
    private long failingUntil = Long.MIN_VALUE;

    private Breaker(Clock clock, int shares) {
      this.clock = clock;
      this.attempts = new TokenBucket(shares * REFILL_NANOS, Math.ceilDiv(BURST, shares));
      this.trials = new TokenBucket(shares * TRIAL_NANOS, 1);
      this.memoryNanos = shares * MEMORY_NANOS;
    }

    boolean hasRoom() {
      long now = clock.nanos();
      return bucket(now).hasToken(now);
    }

    boolean take() {
      long now = clock.nanos();
      return bucket(now).take(now);
    }

    private TokenBucket bucket(long now) {
      return now < failingUntil ? trials : attempts;
    }

    void onEnded(long beganAt, boolean sealed) {
      if (sealed) {
        sealedAt = clock.nanos();
        failingUntil = Long.MIN_VALUE;
      } else if (sealedAt < beganAt) {
        failingUntil = clock.nanos() + memoryNanos;
      }
    }
  }
}
