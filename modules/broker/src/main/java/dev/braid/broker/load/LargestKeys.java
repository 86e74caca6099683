package dev.braid.broker.load;

import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongHashSet;

/**
 * Tells the split keys that make a log's load from those that are split for another reason, such as
 * relief or an earlier sale.
 */
final class LargestKeys {
  /** A key is large if it has this share of the largest's load. */
  private static final double SHARE = 1.0 / 4;

  /** What a message costs beside its bytes. */
  private static final int MESSAGE_BYTES = 512;

  private final LongHashSet large = new LongHashSet();

  /** By key. Each period halves them. */
  private Long2LongCounterMap loads = new Long2LongCounterMap(0);

  void add(long key, int messages, int bytes) {
    loads.addAndGet(key, (long) messages * MESSAGE_BYTES + bytes);
  }

  /** False for a key that is not known to be split. */
  boolean isSmall(long key) {
    return !large.contains(key) && loads.containsKey(key);
  }

  /** Unless there is a sale, no key becomes large by being the largest. */
  void endPeriod(boolean sale) {
    double least = loads.isEmpty() ? 0 : SHARE * loads.maxValue();
    Long2LongCounterMap halved = new Long2LongCounterMap(0);
    if (sale) {
      large.clear();
    }
    loads.forEach(
        (key, load) -> {
          halved.addAndGet(key, load / 2);
          if (sale && load >= least) {
            large.add(key);
          }
        });
    loads = halved;
  }
}
