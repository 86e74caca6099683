package dev.braid.log;

import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.function.IntFunction;

/**
 * Who a replica is, and what it may use.
 *
 * @param machineOf the name of a node's machine
 */
public record ReplicaContext(
    int log,
    ReplicaId self,
    Host host,
    LogSettings settings,
    Marks marks,
    IntFunction<String> machineOf,
    Transport transport,
    Epochs epochs,
    ClusterFormat format) {
  /** Carries a message to another replica, with the sender's {@linkplain Epochs epoch}. */
  public interface Transport {
    void send(ReplicaId to, long epoch, LogMessage message);
  }

  public ReplicaContext(
      int log,
      ReplicaId self,
      Host host,
      LogSettings settings,
      Marks marks,
      IntFunction<String> machineOf,
      Transport transport) {
    this(log, self, host, settings, marks, machineOf, transport, new Epochs(), new ClusterFormat());
  }

  public ReplicaContext sendingBy(Transport other) {
    return new ReplicaContext(log, self, host, settings, marks, machineOf, other, epochs, format);
  }

  /** The same, in the format that it shares with the rest of its node. */
  public ReplicaContext in(ClusterFormat shared) {
    return new ReplicaContext(
        log, self, host, settings, marks, machineOf, transport, epochs, shared);
  }

  public Loop loop() {
    return host.loop();
  }

  public long nanos() {
    return host.loop().nanos();
  }

  public void send(ReplicaId to, LogMessage message) {
    transport.send(to, epochs.of(self), message);
  }
}
