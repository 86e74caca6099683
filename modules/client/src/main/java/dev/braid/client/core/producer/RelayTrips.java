package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;

/**
 * Compares the round trips through one relay with those that a producer's other relays gave at the
 * same moments. A slow relay delays all the nodes behind it, so only its quickest trip counts: one
 * slow leader does not move that, and a slow producer or cluster moves both sides.
 */
final class RelayTrips {
  private static final int SAMPLES = 16;

  /** With fewer nodes behind it, a slow leader would pass for a slow relay. */
  private static final int LEAST_NODES = 3;

  private static final long MARGIN_NANOS = 10 * Clock.MILLISECOND;
  private static final long FIRST_PAUSE_NANOS = 2 * Clock.SECOND;
  private static final int MAX_DOUBLINGS = 6;

  private final long[] others = new long[SAMPLES];
  private int samples;
  private long nodes;
  private long quickest = Long.MAX_VALUE;

  /** If a whole district is far away, no relay in it is better, so it is tried ever more rarely. */
  private int replacements;

  private long pausedUntil = Long.MIN_VALUE;

  /** Takes the node's index in its district. Returns whether the relay should be replaced. */
  boolean onTrip(int index, long nanos, long otherNanos, long now) {
    others[samples++] = otherNanos;
    nodes |= 1L << index;
    quickest = Math.min(quickest, nanos);
    if (samples < SAMPLES) {
      return false;
    }
    boolean slow = isSlow();
    restart();
    if (!slow || now < pausedUntil) {
      return false;
    }
    pausedUntil = now + (FIRST_PAUSE_NANOS << Math.min(replacements++, MAX_DOUBLINGS));
    return true;
  }

  /** A quarter is enough, since some of the other relays may be slow too. */
  private boolean isSlow() {
    int quicker = 0;
    for (long other : others) {
      quicker += quickest - other > Math.max(MARGIN_NANOS, other / 2) ? 1 : 0;
    }
    return Long.bitCount(nodes) >= LEAST_NODES && quicker >= SAMPLES / 4;
  }

  void restart() {
    samples = 0;
    nodes = 0;
    quickest = Long.MAX_VALUE;
  }
}
