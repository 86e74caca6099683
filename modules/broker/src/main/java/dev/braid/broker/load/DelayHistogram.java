package dev.braid.broker.load;

import java.util.Arrays;

/** Delays in whole milliseconds, from which quantiles are taken once a period. */
final class DelayHistogram {
  /** Samples are clamped to this. */
  static final int MAX_MILLIS = 255;

  private final int[] counts = new int[MAX_MILLIS + 1];
  private final int[] latest = new int[KeySample.SIGNIFICANT];
  private long samples;
  private int total;

  void add(long millis) {
    int clamped = Math.clamp(millis, 1, MAX_MILLIS);
    latest[(int) (samples++ % latest.length)] = clamped;
    counts[clamped]++;
    total++;
  }

  int total() {
    return total;
  }

  /**
   * Of this period's samples. If they are too few, earlier ones make up the number; and it is 0
   * until there have been enough.
   */
  int quantile(double share) {
    int millis = 0;
    if (total >= latest.length) {
      for (int below = 0; below < share * total; below += counts[millis]) {
        millis++;
      }
    } else if (samples >= latest.length) {
      millis = Arrays.stream(latest).sorted().toArray()[(int) ((latest.length - 1) * share)];
    }
    return millis;
  }

  /** Ends the period. */
  int takeMedian() {
    int median = quantile(0.5);
    Arrays.fill(counts, 0);
    total = 0;
    return median;
  }
}
