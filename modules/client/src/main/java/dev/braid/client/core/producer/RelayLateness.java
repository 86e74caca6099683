package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;
import java.util.stream.Stream;

/**
 * The share of the nodes behind one relay whose answers are late. A slow relay delays them all. An
 * overloaded leader counts as one, however many of the sends are for it: replacing the relay would
 * then only add handshakes and resends.
 */
final class RelayLateness {
  private static final double OUTLIER_SHARE = 0.4;
  private static final int SMOOTHING = 16;

  /** With fewer nodes, one slow leader would pass for a slow relay. */
  private static final int MIN_NODES = 3;

  /** A share this old says nothing, and no relay is ejected again sooner. */
  private static final long MEMORY_NANOS = 3 * Clock.SECOND;

  /** A bit for each node: whether it has answered, and whether its last answer was late. */
  private long seen;

  private long late;
  private double share;
  private long answeredAt;
  private long ejectedAt;

  /** Takes the node's index in its district. Returns whether the relay may be an outlier. */
  boolean onAnswer(int index, boolean isLate, long now) {
    long bit = 1L << (index % Long.SIZE);
    seen |= bit;
    late = isLate ? late | bit : late & ~bit;
    double latest = (double) Long.bitCount(late) / Math.max(MIN_NODES, Long.bitCount(seen));
    share += (latest - share) / SMOOTHING;
    answeredAt = now;
    return share > OUTLIER_SHARE && now - ejectedAt >= MEMORY_NANOS;
  }

  /** True if it is twice as late as the others in use. A slow producer makes all equally late. */
  boolean ejectIfOutlier(Stream<RelayLateness> all, long now) {
    double others =
        all.filter(other -> other != this && now - other.answeredAt < MEMORY_NANOS)
            .mapToDouble(other -> other.share)
            .average()
            .orElse(1);
    if (share <= 2 * others) {
      return false;
    }
    seen = 0;
    late = 0;
    share = 0;
    ejectedAt = now;
    return true;
  }
}
