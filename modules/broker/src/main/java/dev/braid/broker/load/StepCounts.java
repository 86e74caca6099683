package dev.braid.broker.load;

/**
 * A count for each of a {@link LaneMeter}'s steps, to which late arrivals may still be added. It
 * keeps prefix sums, so adding and summing both take constant time.
 */
final class StepCounts {
  /** By step, the count of that step and all before it. */
  private final long[] totals = new long[LaneMeter.STEPS];

  /** By step, what has been added since the totals were updated. */
  private final int[] added = new int[LaneMeter.STEPS];

  private long step;
  private long oldestAdded;

  StepCounts(long step) {
    this.step = step;
    this.oldestAdded = step;
  }

  /** It shows in {@link #sum} once the present step has ended. */
  void add(int stepsAgo, int amount) {
    added[slot(step - stepsAgo)] += amount;
    oldestAdded = Math.min(oldestAdded, step - stepsAgo);
  }

  void advanceTo(long next) {
    long carry = 0;
    for (long at = oldestAdded; at <= step; at++) {
      carry += added[slot(at)];
      added[slot(at)] = 0;
      totals[slot(at)] += carry;
    }
    long total = totals[slot(step)];
    for (long at = Math.max(step, next - LaneMeter.STEPS) + 1; at <= next; at++) {
      totals[slot(at)] = total;
    }
    step = next;
    oldestAdded = next;
  }

  /** Of the {@code steps} whole steps that ended {@code ago} steps back. */
  long sum(int ago, int steps) {
    return totalAt(ago) - totalAt(ago + steps);
  }

  private long totalAt(int ago) {
    return totals[slot(step - Math.min(ago + 1, LaneMeter.STEPS - 1))];
  }

  private static int slot(long step) {
    return Math.floorMod(step, LaneMeter.STEPS);
  }
}
