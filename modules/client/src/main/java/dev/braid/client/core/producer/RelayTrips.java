package dev.braid.client.core.producer;

import dev.braid.protocol.Backoff;
import dev.braid.protocol.port.Clock;

/**
 * Compares each round trip through one relay with the last that another of the producer's relays
 * gave. It is a CUSUM of which was the slower, so it finds a relay that only stalls now and then,
 * as well as one that is always slow. A slow producer or cluster moves both sides.
 */
final class RelayTrips {
  /** A relay may lose this share of the comparisons more than it wins. */
  private static final double ALLOWANCE = 1.0 / 8;

  private static final int MOST_LOSSES = 5;

  /** With fewer nodes behind it, a slow leader would pass for a slow relay. */
  private static final int LEAST_NODES = 3;

  private static final long MARGIN_NANOS = 10 * Clock.MILLISECOND;
  private static final Backoff PAUSE = new Backoff(2 * Clock.SECOND, 6);

  private double losses;

  /** The nodes on the way to which it has lost, as bits; and the last of them. */
  private long nodes;

  private int lastIndex = -1;

  /** If a whole district is far away, no relay in it is better, so it is tried ever more rarely. */
  private int replacements;

  private long pausedUntil = Long.MIN_VALUE;

  /** Takes the node's index in its district. Returns whether the relay should be replaced. */
  boolean onTrip(int index, long nanos, long otherNanos, long now) {
    if (isSlower(nanos, otherNanos) && index != lastIndex) {
      losses++;
      nodes |= 1L << index;
      lastIndex = index;
    }
    losses -= ALLOWANCE + (isSlower(otherNanos, nanos) ? 1 : 0);
    boolean slow = losses >= MOST_LOSSES && Long.bitCount(nodes) >= LEAST_NODES;
    if (slow || losses <= 0) {
      restart();
    }
    losses = Math.min(losses, MOST_LOSSES);
    if (!slow || now < pausedUntil) {
      return false;
    }
    pausedUntil = now + PAUSE.nanos(replacements++);
    return true;
  }

  private static boolean isSlower(long one, long other) {
    return one - other > Math.max(MARGIN_NANOS, other / 2);
  }

  void restart() {
    losses = 0;
    nodes = 0;
  }
}
