package dev.braid.broker.cluster;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.log.Counters;
import dev.braid.log.DiskBudget;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.MemoryAccount;

/** What the parts of one node share. */
public record NodeContext(
    Host host,
    BrokerSettings settings,
    Disk disk,
    DiskBudget diskBudget,
    Counters counters,
    ClusterMetadata metadata,
    Peers peers,
    Founding founding,
    ClusterClock clock,
    LoopStalls stalls,
    Quotas quotas) {
  /** For about this long after it starts, a node is slow while the JIT compiler warms up. */
  public static final long COLD_NANOS = 7 * Clock.SECOND;

  public int id() {
    return settings.self().id();
  }

  public Tuning tuning() {
    return settings.tuning();
  }

  public Loop loop() {
    return host.loop();
  }

  public MemoryAccount memoryOf(String principal) {
    return host.memory().account(principal);
  }

  public long nanos() {
    return host.loop().nanos();
  }

  /**
   * Whether the only free space is the reserve for groups' progress, seals and votes. It counts the
   * writes under way, as a leader does when it refuses messages, so such a leader always gives way.
   */
  public boolean isDiskFull() {
    return diskBudget.space(tuning().diskReserveBytes()).availableBytes() == 0;
  }
}
