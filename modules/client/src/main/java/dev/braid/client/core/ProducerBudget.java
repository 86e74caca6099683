package dev.braid.client.core;

import dev.braid.protocol.TokenBucket;
import dev.braid.protocol.port.Clock;

/**
 * What a producer may send besides its messages. In a large cluster nearly every send has an outbox
 * to itself. If each late one could ask freely, delay would add packets, and packets delay. So
 * questions are earned by prompt answers, which stop when machines are full.
 */
public final class ProducerBudget {
  private static final long PROMPT_NANOS = 50 * Clock.MILLISECOND;
  private static final double EARNED = 1.0 / 16;

  /** An outbox's first question to its relay, which is what finds a dead one. */
  final TokenBucket firstDoubts = new TokenBucket(Clock.SECOND / 2, 5);

  final TokenBucket laterDoubts = new TokenBucket(Clock.SECOND / 2, 5);
  final TokenBucket probes = new TokenBucket(Clock.SECOND / 2, 5);
  final TokenBucket locates = new TokenBucket(Clock.SECOND / 2, 5);

  /** One a second. Enough are saved up for the homes that a zone would take with it. */
  final TokenBucket hedges = new TokenBucket(Clock.SECOND, 17);

  final int connections;

  /** What is late is judged by these. */
  final RoundTrips trips = new RoundTrips();

  public ProducerBudget(int connections) {
    this.connections = Math.max(1, connections);
  }

  void onSaved(long tripNanos) {
    if (tripNanos < PROMPT_NANOS) {
      firstDoubts.earn(1);
      laterDoubts.earn(EARNED);
      probes.earn(EARNED);
      locates.earn(EARNED);
    }
  }

  /** After the loss of a zone, a hundred logs must be found in a moment. */
  void onLeaderFound() {
    locates.earn(2);
  }
}
