package dev.braid.log;

import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.function.BiConsumer;

/** Who a replica is, and what it may use. */
public record ReplicaContext(
    int log,
    ReplicaId self,
    Host host,
    LogSettings settings,
    Marks marks,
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
