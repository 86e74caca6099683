package dev.braid.broker.cluster;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.log.Marks;
import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;

/** What the parts of one node share. */
public record NodeContext(
    Host host,
    BrokerSettings settings,
    Disk disk,
    Marks marks,
    ClusterMetadata metadata,
    Peers peers,
    ClusterClock clock,
    Stalls stalls,
    BufferLimits buffers,
    TopicSizes topicSizes) {
  /** For about this long, a node that has started is compiling, and slow. */
  public static final long COLD_NANOS = 7 * Clock.SECOND;

  public int id() {
    return settings.self().id();
  }

  public ClusterFormat format() {
    return metadata.format();
  }

  public Tuning tuning() {
    return settings.tuning();
  }

  /** Whether the log was created after the founding, for a node that was added. */
  public boolean wasAdded(int log) {
    return log > metadata.founding().nodes() * tuning().logsPerNode();
  }

  public Loop loop() {
    return host.loop();
  }

  public long nanos() {
    return host.loop().nanos();
  }

  /** Whether the disk is down to the room that is kept for progress, seals and votes. */
  public boolean isDiskFull() {
    return disk.freeBytes() < tuning().diskReserveBytes();
  }
}
