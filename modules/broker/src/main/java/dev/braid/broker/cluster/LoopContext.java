package dev.braid.broker.cluster;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;

/** What the code on any of a node's loops has at hand. */
public interface LoopContext {
  Host host();

  BrokerSettings settings();

  Disk disk();

  ClusterMetadata metadata();

  default int id() {
    return settings().self().id();
  }

  default ClusterFormat format() {
    return metadata().format();
  }

  default Tuning tuning() {
    return settings().tuning();
  }

  default Loop loop() {
    return host().loop();
  }

  default long nanos() {
    return host().loop().nanos();
  }

  /** Whether the disk is down to the room that is kept for progress, seals and votes. */
  default boolean isDiskFull() {
    return disk().freeBytes() < tuning().diskReserveBytes();
  }
}
