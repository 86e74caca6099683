package dev.braid.bench.load;

import dev.braid.bench.history.Time;
import java.util.Arrays;

/**
 * Numbers that fall due within a span, handed out in order of time, one step after another. It
 * holds no objects: seconds' worth of them would be copied by every collection.
 */
final class Wheel {
  static final long STEP = Time.MILLISECOND;

  /** For each step, entries of {@code nanosIntoTheStep:int32 number:int32}. */
  private final long[][] steps;

  private final int[] sizes;
  private long from;
  private int current;
  private int taken;

  Wheel(long from, long span, int expectedInAStep) {
    this.from = from;
    steps = new long[(int) (span / STEP) + 1][expectedInAStep + 1];
    sizes = new int[steps.length];
  }

  /** When the current step begins. */
  long from() {
    return from;
  }

  void add(long at, int number) {
    int step = (int) ((current + (at - from) / STEP) % steps.length);
    if (sizes[step] == steps[step].length) {
      steps[step] = Arrays.copyOf(steps[step], 2 * sizes[step]);
    }
    steps[step][sizes[step]++] = (at - from) % STEP << 32 | number;
  }

  /** Moves to the current step's next entry, if it has one. Nothing may be added to it after. */
  boolean take() {
    if (taken == 0) {
      sort(steps[current], sizes[current]);
    }
    return taken++ < sizes[current];
  }

  /**
   * By insertion. A sale would take the library's sort into new code, and it is dear to compile.
   */
  private static void sort(long[] entries, int size) {
    for (int i = 1; i < size; i++) {
      long entry = entries[i];
      int found = Arrays.binarySearch(entries, 0, i, entry);
      int at = found < 0 ? -found - 1 : found;
      System.arraycopy(entries, at, entries, at + 1, i - at);
      entries[at] = entry;
    }
  }

  long takenAt() {
    return from + (steps[current][taken - 1] >>> 32);
  }

  int takenNumber() {
    return (int) steps[current][taken - 1];
  }

  void turn() {
    sizes[current] = 0;
    taken = 0;
    current = (current + 1) % steps.length;
    from += STEP;
  }
}
