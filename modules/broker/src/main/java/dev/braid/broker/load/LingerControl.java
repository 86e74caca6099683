package dev.braid.broker.load;

/**
 * Decides how long a topic's split keys linger in their producers, on the way to one leader.
 *
 * <p>Packets are most of what a message costs, so lingering trades the hot key's latency for CPU.
 * The least linger is in proportion to the leader's rate. Above that it is multiplied or divided in
 * proportion to how far the producers' queueing delay is from a target, as PIE does with its drop
 * probability. So an overload makes batches larger, and with them the throughput.
 */
final class LingerControl {
  /** It follows the tail, since that is what is promised, and it rises well before the median. */
  static final double QUANTILE = 0.9;

  private static final double TARGET_MILLIS = 15;

  /** The most that the rate alone asks for. With it, the hot key's p99 is still under 50 ms. */
  private static final int BUSY_MILLIS = 20;

  private static final int MAX_MILLIS = 10 * BUSY_MILLIS;

  /** It can double in a period, but shrinks by no more than this share. */
  private static final double DECREASE = 0.2;

  private double millis;
  private int previousDelayMillis;

  /**
   * Ends a period. A delay counts only if the period before had it too, since one may be a stall.
   *
   * @param load the topic's rate of appends at this leader, where 1 is a lane's limit
   */
  void endPeriod(double load, int delayMillis) {
    double error = Math.min(Math.min(delayMillis, previousDelayMillis) / TARGET_MILLIS - 1, 1);
    previousDelayMillis = delayMillis;
    double next =
        error > 0 ? Math.max(millis, TARGET_MILLIS) * (1 + error) : millis * (1 + DECREASE * error);
    millis = Math.clamp(next, BUSY_MILLIS * Math.min(2 * load, 1), MAX_MILLIS);
  }

  int millis() {
    return (int) millis;
  }
}
