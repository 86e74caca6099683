package dev.braid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.braid.protocol.model.Delivery;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Counts and times sends and handler calls. It needs {@code io.micrometer:micrometer-core}.
 * docs/telemetry.md lists the meters.
 */
public final class MicrometerMetrics extends Telemetry {
  private final MeterRegistry registry;

  public MicrometerMetrics(MeterRegistry registry) {
    this.registry = Objects.requireNonNull(registry, "registry");
  }

  @Override
  Supplier<Observation> ofSends(String topic) {
    Tags tags = Tags.of("topic", topic);
    Counter started = registry.counter("braid.client.sends.started", tags);
    Timer saved = timer("sends", tags, "saved");
    Timer unknown = timer("sends", tags, "unknown");
    Timer notWritten = timer("sends", tags, "not_written");
    return () -> {
      started.increment();
      Timer.Sample sample = Timer.start(registry);
      return failure ->
          sample.stop(failure == null ? saved : mayBeStored(failure) ? unknown : notWritten);
    };
  }

  private static boolean mayBeStored(Throwable failure) {
    return failure instanceof SendException it && it.outcome() == SendException.Outcome.UNKNOWN;
  }

  @Override
  Function<List<Delivery>, Observation> ofCalls(String topic, String group) {
    Tags tags = Tags.of("topic", topic, "group", group);
    Counter started = registry.counter("braid.client.calls.started", tags);
    Timer handled = timer("calls", tags, "handled");
    Timer failed = timer("calls", tags, "failed");
    Timer ages = registry.timer("braid.client.handled", tags);
    return batch -> {
      started.increment();
      Timer.Sample sample = Timer.start(registry);
      return failure -> {
        if (failure == null) {
          long now = registry.config().clock().wallTime();
          batch.forEach(it -> ages.record(Math.max(0, now - it.timeMillis()), MILLISECONDS));
        }
        sample.stop(failure == null ? handled : failed);
      };
    };
  }

  private Timer timer(String name, Tags tags, String outcome) {
    return registry.timer("braid.client." + name, tags.and("outcome", outcome));
  }
}
