package dev.braid.sim.crowd;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import java.util.Arrays;

/** A histogram of whole milliseconds. */
final class Latencies {
  private final int[] counts = new int[100_000];
  private long total;

  void add(long nanos) {
    counts[(int) Math.min(nanos / MILLISECOND, counts.length - 1)]++;
    total++;
  }

  int millisAt(double share) {
    int millis = 0;
    for (long below = counts[0]; below < share * total; below += counts[millis]) {
      millis++;
    }
    return millis;
  }

  void clear() {
    Arrays.fill(counts, 0);
    total = 0;
  }
}
