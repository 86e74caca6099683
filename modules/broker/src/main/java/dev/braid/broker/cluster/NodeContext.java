package dev.braid.broker.cluster;

import dev.braid.broker.BrokerSettings;
import dev.braid.log.CountingDisk;
import dev.braid.log.Marks;
import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;

/** What the parts on a node's own loop share. Its logs have a {@link LogContext} instead. */
public record NodeContext(
    Host host,
    BrokerSettings settings,
    CountingDisk disk,
    Marks marks,
    ClusterMetadata metadata,
    Peers peers,
    ClusterClock clock,
    Stalls stalls,
    BufferLimits buffers,
    NodeFacts facts)
    implements LoopContext {
  /** For about this long, a node that has started is compiling, and slow. */
  public static final long COLD_NANOS = 7 * Clock.SECOND;

  /** Whether the log was created after the founding, for a node that was added. */
  public boolean wasAdded(int log) {
    return log > metadata.founding().nodes() * tuning().logsPerNode();
  }
}
