package dev.braid.log;

import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.function.BiConsumer;

/** A replica's identity, and the resources that it uses. */
public record ReplicaContext(
    int log,
    ReplicaId self,
    Host host,
    LogSettings settings,
    DiskBudget diskBudget,
    Counters counters,
    BiConsumer<ReplicaId, LogMessage> transport) {
  public Loop loop() {
    return host.loop();
  }

  public long nanos() {
    return host.loop().nanos();
  }

  public void send(ReplicaId to, LogMessage message) {
    transport.accept(to, message);
  }
}
