package dev.braid.broker.load;

/**
 * A running total, and what it was at the start of each of a {@link Meter}'s steps.
 *
 * <p>When clients or this node stall, messages are missing for a while and then arrive together.
 * Such a burst is not heat. So what a lull lacks is counted as a debt, and whatever later repays it
 * is left out of the total.
 */
final class Series {
  private static final int MEMORY_STEPS = 1_000;

  /** If the count is low but not zero for two such spans, the load has fallen, and not stalled. */
  private static final int FALLEN_STEPS = 75;

  private static final double FALLEN_SHARE = 0.75;

  private static final int CHANCE_LULL = 8;

  final StepTotals marks = new StepTotals();
  long total;
  private long lastMark;
  private int steps;

  /** The mean count of a step. */
  private double usual;

  /** What lulls have fallen short of the usual, and no burst has yet made up. */
  private double owed;

  private long spanCount;
  private int spanSteps;
  private boolean wasLow;

  long inStep() {
    return total - lastMark;
  }

  /** Whether some of this step would be left out. */
  boolean isRepaying() {
    return owed >= 1 && inStep() > usual;
  }

  /** Whether what comes now is the burst after a stall: more is owed than chance explains. */
  boolean isCatchingUp() {
    return owed - inStep() > CHANCE_LULL + usual;
  }

  void forgive() {
    owed = 0;
  }

  void endStep(long next) {
    long count = inStep();
    double repaid = Math.max(0, Math.min(count - usual, owed));
    owed += Math.max(0, usual - count) - repaid - owed / MEMORY_STEPS;
    // Chance lulls would add up, and hide the start of a flood.
    owed = Math.max(0, owed - Math.max(Math.min(usual, 1) / 2, Math.sqrt(usual) - 1) / 2);
    steps = Math.min(steps + 1, MEMORY_STEPS);
    usual += (count - usual) / steps;
    total -= (long) repaid;
    marks.mark(next, total);
    lastMark = total;
    spanCount += count;
    if (++spanSteps == FALLEN_STEPS) {
      endSpan();
    }
  }

  /** Otherwise a busy spell's end would run up a debt, which would hide the next sale. */
  private void endSpan() {
    double mean = (double) spanCount / spanSteps;
    boolean low = mean > 0 && mean < FALLEN_SHARE * usual;
    if (low && wasLow) {
      usual = mean;
      owed = 0;
    }
    wasLow = low;
    spanCount = 0;
    spanSteps = 0;
  }
}
