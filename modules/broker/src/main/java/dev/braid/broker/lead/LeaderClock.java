package dev.braid.broker.lead;

import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.LogClock;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.port.Clock;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a log's clock for one term, on from the last entry of the term before. */
public final class LeaderClock {
  /** A machine may boot with any time, until it has asked for the right one. */
  private static final long PATIENCE_NANOS = 120 * Clock.SECOND;

  /** A log that is further ahead of the clocks than this does not wait for them. */
  private static final long MOST_AHEAD_MILLIS = Duration.ofDays(30).toMillis();

  private static final Logger LOG = LoggerFactory.getLogger(LeaderClock.class);

  private final LogContext node;
  private final Lanes lanes;

  /** When the log's uptime was 0, by this node's monotonic clock. */
  private final long originNanos;

  private long lastNotFarAheadAt;

  /** This replica applied the last entry at {@code appliedAt}, which is after that was stamped. */
  public LeaderClock(LogContext node, Lanes lanes, long appliedAt) {
    this.node = node;
    this.lanes = lanes;
    this.originNanos = appliedAt - lanes.clock().uptimeMillis() * Clock.MILLISECOND;
    this.lastNotFarAheadAt = node.nanos();
  }

  public LogClock now() {
    return lanes.clock().advance(node.clock().logMillis(), uptimeMillis());
  }

  /**
   * Begins the next era, once the clocks have stayed far behind the log. Otherwise it waits for
   * them.
   */
  public void tick() {
    long millis = lanes.clock().timeMillis();
    node.clock().onEra(Era.of(millis));
    if (millis - node.clock().logMillis() <= MOST_AHEAD_MILLIS) {
      lastNotFarAheadAt = node.nanos();
    } else if (node.nanos() - lastNotFarAheadAt >= PATIENCE_NANOS) {
      lastNotFarAheadAt = node.nanos();
      LOG.warn(
          "timestamps go back from {} to the time that the clocks now show",
          Instant.ofEpochMilli(Era.timeOfDay(millis)));
      node.clock().onEra(Era.of(millis) + 1);
    }
  }

  public long uptimeMillis() {
    return (node.nanos() - originNanos) / Clock.MILLISECOND;
  }
}
