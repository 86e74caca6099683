package dev.braid.broker.intake;

import java.util.Arrays;

/**
 * Divides one log's room for deduplication state among its topics. A quarter is set aside in equal
 * shares, which no other topic can take. Beyond its share a topic may hold a multiple of what is
 * still free, so the largest is refused first: a dynamic threshold, as in Choudhury and Hahne's
 * shared buffers.
 */
final class DeduplicationShares {
  private static final int SET_ASIDE_ONE_IN = 4;
  private static final int BYTES_PER_FREE_BYTE = 4;

  private DeduplicationShares() {}

  /**
   * The most that any one topic may hold just now.
   *
   * @param usedBytes all that the log holds
   * @param topics how much of that each topic with a lane in the log holds
   */
  static long limit(long roomBytes, long usedBytes, long... topics) {
    if (usedBytes >= roomBytes) {
      return 0;
    }
    long setAside = roomBytes / SET_ASIDE_ONE_IN;
    long share = setAside / Math.max(1, topics.length);
    long withinShares = Arrays.stream(topics).map(bytes -> Math.min(bytes, share)).sum();
    long free = roomBytes - setAside - (usedBytes - withinShares);
    return share + BYTES_PER_FREE_BYTE * Math.max(0, free);
  }
}
