package dev.braid.broker.lead;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.LogClock;
import dev.braid.protocol.port.Clock;

/** Runs a log's clock for one term, continuing from the last entry of the previous term. */
public final class LeaderClock {
  private final NodeContext node;
  private final Lanes lanes;

  /** When the log's uptime was 0, by this node's monotonic clock. */
  private final long originNanos;

  /** This replica applied the last entry at {@code appliedAt}, which is after that was stamped. */
  public LeaderClock(NodeContext node, Lanes lanes, long appliedAt) {
    this.node = node;
    this.lanes = lanes;
    this.originNanos = appliedAt - lanes.clock().uptimeMillis() * Clock.MILLISECOND;
  }

  public LogClock now() {
    return lanes.clock().advance(node.clock().millis(), uptimeMillis());
  }

  private long uptimeMillis() {
    return (node.nanos() - originNanos) / Clock.MILLISECOND;
  }
}
