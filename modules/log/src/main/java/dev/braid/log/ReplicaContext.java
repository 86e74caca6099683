package dev.braid.log;

import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;

/**
 * Who a replica is, and what it may use.
 *
 * @param machineOf the name of a node's machine
 * @param dealtTo the node that should lead for the sake of room, in place of the first that is
 *     wanted; or {@link Ids#NO_NODE}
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
    ClusterFormat format,
    IntSupplier dealtTo) {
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
    this(
        log,
        self,
        host,
        settings,
        marks,
        machineOf,
        transport,
        new Epochs(),
        new ClusterFormat(),
        () -> Ids.NO_NODE);
  }

  public ReplicaContext sendingBy(Transport other) {
    return new ReplicaContext(
        log, self, host, settings, marks, machineOf, other, epochs, format, dealtTo);
  }

  /** The same, with what it shares with the rest of its node. */
  public ReplicaContext in(ClusterFormat shared, IntSupplier dealt) {
    return new ReplicaContext(
        log, self, host, settings, marks, machineOf, transport, epochs, shared, dealt);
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
