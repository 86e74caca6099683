package dev.braid.client;

import dev.braid.protocol.model.Delivery;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reports a client's sends and handler calls: see {@link Braid.Builder#telemetry}. Each kind needs
 * a library that the client does not bring with it.
 */
public abstract class Telemetry {
  Telemetry() {}

  /** Asked once for each producer. The result is called as each send begins. */
  abstract Supplier<Observation> ofSends(String topic);

  /** Asked once for each worker. The result is called as each handler call begins. */
  abstract Function<List<Delivery>, Observation> ofCalls(String topic, String group);

  Telemetry and(Telemetry second) {
    Telemetry first = this;
    return new Telemetry() {
      @Override
      Supplier<Observation> ofSends(String topic) {
        var one = first.ofSends(topic);
        var other = second.ofSends(topic);
        return () -> new Observation.Both(one.get(), other.get());
      }

      @Override
      Function<List<Delivery>, Observation> ofCalls(String topic, String group) {
        var one = first.ofCalls(topic, group);
        var other = second.ofCalls(topic, group);
        return batch -> new Observation.Both(one.apply(batch), other.apply(batch));
      }
    };
  }
}
