package dev.braid.broker.lane;

/**
 * A log's two clocks, as of one entry. Neither ever goes back.
 *
 * @param timeMillis an era and the time of day, which stamps messages and is compared with
 *     producers' stamps
 * @param uptimeMillis elapsed time, as the log's replicas have measured it on their monotonic
 *     clocks. Time that none of them saw pass is left out. Whatever expires, expires by this, so no
 *     wall clock can hasten or delay it.
 */
public record LogClock(long timeMillis, long uptimeMillis) {
  public static final LogClock ZERO = new LogClock(0, 0);

  /** A log that is ahead of the cluster's time runs at half speed, until that has caught up. */
  public LogClock advance(long clusterMillis, long newUptimeMillis) {
    long slewed = timeMillis + newUptimeMillis / 2 - uptimeMillis / 2;
    return new LogClock(Math.max(clusterMillis, slewed), newUptimeMillis);
  }

  LogClock noEarlierThan(long millis) {
    return new LogClock(Math.max(timeMillis, millis), uptimeMillis);
  }
}
