package dev.braid.broker.intake;

import java.util.Arrays;

/**
 * Divides one log's room for deduplication state among its topics. A quarter is set aside in equal
 * shares. Beyond its share a topic may hold a multiple of what is still free, so the largest is
 * refused first: a dynamic threshold, as in Choudhury and Hahne's shared buffers.
 *
 * <p>Nothing that is held can be taken back, so a new topic's share may not be there. It gets only
 * what older topics' shares leave.
 */
final class DeduplicationShares {
  private static final int SET_ASIDE_ONE_IN = 4;
  private static final int BYTES_PER_FREE_BYTE = 4;

  /** Whatever the others hold, a topic may have the share that it would among this many. */
  private static final int MOST_TOPICS = 1_000;

  private final long limit;
  private final long[] caps;

  /**
   * @param capBytes what the topics may hold together: the room, or more if that has shrunk
   * @param usedBytes all that the log holds
   * @param topics how much of that each topic with a lane in the log holds, the oldest first
   */
  DeduplicationShares(long roomBytes, long capBytes, long usedBytes, long... topics) {
    long setAside = roomBytes / SET_ASIDE_ONE_IN;
    long share = setAside / Math.max(1, topics.length);
    long withinShares = Arrays.stream(topics).map(bytes -> Math.min(bytes, share)).sum();
    long free = roomBytes - setAside - (usedBytes - withinShares);
    limit = share + BYTES_PER_FREE_BYTE * Math.max(0, free);
    caps = new long[topics.length + 1];
    long unclaimed = capBytes - usedBytes;
    for (int rank = 0; rank < caps.length; rank++) {
      long own = rank < topics.length ? topics[rank] : 0;
      caps[rank] = Math.max(setAside / MOST_TOPICS, own + unclaimed);
      unclaimed -= Math.max(0, share - own);
    }
  }

  /** Where any topic stops taking new producers. */
  long limit() {
    return limit;
  }

  /** Where the topic of this rank stops adding rows for anyone. One past the last is a newcomer. */
  long capOf(int rank) {
    return caps[rank];
  }
}
