package dev.braid.gateway;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicInteger;

/** The series that every port has, labelled with its setting. Any thread may use it. */
public final class PortMetrics {
  /** The series of a port's producers, or of its workers. */
  public record Role(AtomicInteger clients, Counter messages, Counter bytes) {}

  private final MeterRegistry meters;
  private final String port;

  PortMetrics(MeterRegistry meters, String port) {
    this.meters = meters;
    this.port = port;
  }

  /** Call it once for {@code producer}, and once for {@code worker} if the port has any. */
  public Role register(String role) {
    AtomicInteger clients = new AtomicInteger();
    Gauge.builder("braid.gateway.clients", clients::get)
        .description("Producers or workers that are connected through the gateway.")
        .tags("port", port, "role", role)
        .register(meters);
    return new Role(
        clients,
        counter("messages", "Messages confirmed to producers, or sent to workers.", "role", role),
        counter("message.bytes", "The size of those messages.", "role", role));
  }

  /** Counts an error that a client was given. The code must come from a fixed list. */
  public void onError(String code) {
    counter("errors", "Errors that the gateway gave its clients.", "code", code).increment();
  }

  private Counter counter(String name, String description, String label, String value) {
    return Counter.builder("braid.gateway." + name)
        .description(description)
        .tags("port", port, label, value)
        .register(meters);
  }
}
