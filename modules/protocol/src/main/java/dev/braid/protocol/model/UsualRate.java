package dev.braid.protocol.model;

import dev.braid.protocol.port.Clock;

/**
 * What a key usually sends, and whether it is surging: the one definition of a surge. A key is
 * judged against its own past, so a large one does not surge by being large, or by being split.
 *
 * <p>The usual rate follows the present one, but changes no faster than the time for which the key
 * has been watched, which counts up to {@link #MEMORY_NANOS}. So a short past is soon corrected,
 * and a long one outlasts a sale.
 *
 * @param messagesPerSecond 0 if the key has no past. It is then judged against a floor
 * @param watchedNanos since its first message
 */
public record UsualRate(double messagesPerSecond, long watchedNanos, boolean isSurging) {
  public static final UsualRate UNKNOWN = new UsualRate(0, 0, true);

  private static final double SURGE_FACTOR = 2;
  private static final double FLOOR = 20;
  private static final long LEAST_PAST_NANOS = 3 * Clock.SECOND;
  private static final long MEMORY_NANOS = 600 * Clock.SECOND;

  /** Once the key has sent at this rate for so much longer. */
  public UsualRate after(double rate, long nanos) {
    long watched = watchedNanos == 0 && rate == 0 ? 0 : watchedNanos + nanos;
    double usual = 0;
    if (hasPast()) {
      double most = 1 + (double) nanos / watchedNanos;
      usual = Math.max(messagesPerSecond / most, Math.min(messagesPerSecond * most, rate));
    } else if (watched >= LEAST_PAST_NANOS) {
      usual = rate;
    }
    double floored = Math.max(FLOOR, usual);
    return new UsualRate(
        watched >= LEAST_PAST_NANOS ? floored : 0,
        Math.min(watched, MEMORY_NANOS),
        isSurge(rate, floored));
  }

  /** Whether the key would be surging at this rate. */
  public boolean isSurge(double rate) {
    return isSurge(rate, floored());
  }

  private static boolean isSurge(double rate, double usual) {
    return rate > SURGE_FACTOR * usual;
  }

  /** The rate above which a part of this traffic would be surging. */
  public double surgeRateOf(double share) {
    return SURGE_FACTOR * Math.max(FLOOR, messagesPerSecond * share);
  }

  /** The rate that the key is judged against. */
  public double floored() {
    return Math.max(FLOOR, messagesPerSecond);
  }

  /** The past of a part of this traffic. */
  public UsualRate times(double share) {
    double part = hasPast() ? Math.max(FLOOR, messagesPerSecond * share) : 0;
    return new UsualRate(part, watchedNanos, isSurging);
  }

  public boolean hasPast() {
    return messagesPerSecond > 0;
  }
}
