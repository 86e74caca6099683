package dev.braid.broker.load;

import java.util.Arrays;

/** The median of some delays, in milliseconds. */
final class Median {
  /** It needs this many, however long they take to come. */
  private static final int MIN_SAMPLES = 8;

  private final int[] counts = new int[TopicDelay.MAX_MILLIS + 1];
  private int total;

  void add(long millis) {
    add(millis, 1);
  }

  void add(long millis, int times) {
    counts[Math.clamp(millis, 1, TopicDelay.MAX_MILLIS)] += times;
    total += times;
  }

  boolean isKnown() {
    return total >= MIN_SAMPLES;
  }

  /** Returns it, and starts afresh; or 0 if it is not known. */
  int take() {
    if (!isKnown()) {
      return 0;
    }
    int median = 0;
    for (int below = 0; 2 * below < total; below += counts[median]) {
      median++;
    }
    Arrays.fill(counts, 0);
    total = 0;
    return median;
  }
}
