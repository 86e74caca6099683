package dev.braid.broker.load;

import dev.braid.protocol.port.Clock;

/**
 * The messages a second that a {@link Throttle} allows each producer. As in CUBIC, it falls at
 * once, and rises slowly only near what was too much.
 */
final class AllowedRate {
  /** Producers that send less often have nothing to batch, and would hear of changes too late. */
  static final double LOWEST = 4;

  /** From this up, a batch waits no longer than a send lingers anyway. */
  static final double HARMLESS = 400;

  private static final int BATCH_SENDS = 8;

  private static final double DECREASE = 0.15;

  /** Once the queue has drained, it returns quickly to this share of what was too much. */
  private static final double SETTLED = 0.95;

  // In one period.
  private static final double LEAST_INCREASE = 0.005;
  private static final double MOST_INCREASE = 0.05;

  /** Producers hear of a change, and report what it did, after about this many sends. */
  private static final int EFFECT_SENDS = 12;

  private static final long SOONEST_EFFECT_NANOS = 200 * Clock.MILLISECOND;
  private static final long LATEST_EFFECT_NANOS = 600 * Clock.MILLISECOND;

  private double perSecond;

  /** About what a producer would send, with no limit. */
  private double offered;

  /** Until then, it is meant only to make producers batch. */
  private boolean wasDecreased;

  /** It starts high, since the first queue may have been chance, while a sale is still growing. */
  private double leastIncrease = MOST_INCREASE;

  // As they were when the log was last full.
  private long fullAt = Long.MIN_VALUE / 2;
  private double fullPerSecond = Double.POSITIVE_INFINITY;
  private double fullLoad = Double.POSITIVE_INFINITY;

  AllowedRate(double offered) {
    this.offered = offered;
    this.perSecond = Math.max(offered, HARMLESS);
  }

  double perSecond() {
    return perSecond;
  }

  boolean isHarmless() {
    return perSecond >= HARMLESS;
  }

  /** Then it only makes producers batch. */
  boolean isAboveTheOffer() {
    return perSecond > offered;
  }

  /** Changes the time that a batch takes. It leaves producers no backlog. */
  void lengthenBatches(double millis) {
    double seconds = BATCH_SENDS / perSecond + millis / 1_000;
    perSecond =
        Math.max(
            seconds > BATCH_SENDS / HARMLESS ? BATCH_SENDS / seconds : HARMLESS,
            Math.min(offered, perSecond));
  }

  /** Has a batch take at least this much longer than a harmless one. */
  void lengthenBatchesTo(double millis) {
    lengthenBatches(Math.max(0, millis - 1_000 * BATCH_SENDS * (1 / perSecond - 1 / HARMLESS)));
  }

  void onBacklog() {
    offered = Math.max(offered, perSecond);
  }

  /** A backlog under a limit that was to leave none shows that the offer was misjudged. */
  void undoLongBatches() {
    if (!wasDecreased) {
      perSecond = Math.max(perSecond, HARMLESS);
    }
  }

  long effectNanos() {
    long nanos = (long) (EFFECT_SENDS * Clock.SECOND / perSecond);
    return Math.clamp(nanos, SOONEST_EFFECT_NANOS, LATEST_EFFECT_NANOS);
  }

  /** The queue is 1 at its target. */
  void onFull(long now, double queue, double load) {
    if (now - fullAt >= effectNanos()) {
      fullAt = now;
      fullPerSecond = perSecond;
      fullLoad = load;
      leastIncrease = Math.max(LEAST_INCREASE, leastIncrease / 3);
      decrease(Math.min(queue, 2));
    }
  }

  void decrease(double steps) {
    wasDecreased = true;
    perSecond = Math.max(LOWEST, perSecond * (1 - steps * DECREASE));
  }

  /** The load says how near it is, too, since that falls as some producers catch up. */
  void increase(long now, double queue, double load) {
    double seconds = (double) (now - fullAt) / Clock.SECOND;
    double room =
        Math.max(SETTLED - perSecond / fullPerSecond, (1 - DECREASE - load / fullLoad) / 4);
    double wanted = Math.max(room / 2, 2 * LEAST_INCREASE * seconds * seconds);
    perSecond *= 1 + (1 - queue) * (1 - queue) * Math.clamp(wanted, leastIncrease, MOST_INCREASE);
  }
}
