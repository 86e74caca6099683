package dev.braid.broker.cluster;

import dev.braid.protocol.TokenBucket;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.port.Clock;

/**
 * Limits how often a whole node dials its peers again, since hundreds may be late or lost at once
 * and each handshake is dear. The few peers that its elections and heartbeats need are exempt, and
 * a peer that has waited long needs no token, so none is starved.
 */
final class DialBudget {
  private static final long REFILL_NANOS = 50 * Clock.MILLISECOND;
  private static final int BURST = 32;
  private static final long LONGEST_RETRY_NANOS = 2 * Clock.SECOND;
  private static final long LONGEST_RENEWAL_NANOS = 10 * Clock.SECOND;

  private final Clock clock;
  private final int self;
  private final ClusterMetadata metadata;
  private final TokenBucket retries = new TokenBucket(REFILL_NANOS, BURST);
  private final TokenBucket renewals = new TokenBucket(REFILL_NANOS, BURST);

  DialBudget(Clock clock, int self, ClusterMetadata metadata) {
    this.clock = clock;
    this.self = self;
    this.metadata = metadata;
  }

  /** For a peer whose last dial failed. */
  boolean takeRetry(int peer, long dialledAt) {
    long now = clock.nanos();
    return now - dialledAt >= LONGEST_RETRY_NANOS || retries.take(now) || isExempt(peer);
  }

  /** For a peer that is connected, and silent. */
  boolean takeRenewal(int peer, long aliveAt) {
    long now = clock.nanos();
    return now - aliveAt >= LONGEST_RENEWAL_NANOS || renewals.take(now) || isExempt(peer);
  }

  private boolean isExempt(int peer) {
    return metadata.node(peer).isEmpty()
        || metadata.logs().stream()
            .anyMatch(
                log -> isOn(log, peer) && (log.id() == Ids.CONTROLLER_LOG || isOn(log, self)));
  }

  private static boolean isOn(LogInfo log, int node) {
    return log.replicas().stream().anyMatch(replica -> replica.node() == node);
  }
}
