package dev.braid.micrometer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.api.AsyncHandler;
import dev.braid.api.BatchHandler;
import dev.braid.api.Delivery;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import io.micrometer.observation.transport.ReceiverContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Observes one worker's calls of its handler. */
final class Calls {
  private final ObservationRegistry registry;
  private final String topic;
  private final String group;
  private final Timer age;

  Calls(MeterRegistry meters, ObservationRegistry registry, String topic, String group) {
    this.registry = registry;
    this.topic = topic;
    this.group = group;
    this.age = meters.timer("braid.delivery.age", "topic", topic, "group", group);
  }

  void observe(List<Delivery> batch, BatchHandler handler) throws Exception {
    newObservation(batch).<Exception>observeChecked(() -> handler.handle(batch));
  }

  CompletionStage<?> observeAsync(List<Delivery> batch, AsyncHandler<List<Delivery>> handler)
      throws Exception {
    Observation observation = newObservation(batch).start();
    try (Observation.Scope scope = observation.openScope()) {
      CompletionStage<?> done =
          Objects.requireNonNull(handler.handle(batch), "an asynchronous handler returned null");
      stopAfter(done, observation);
      return done;
    } catch (Exception | Error e) {
      observation.error(e).stop();
      throw e;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller keeps the original stage.
  static void stopAfter(CompletionStage<?> stage, Observation observation) {
    stage.whenComplete(
        (result, failure) -> (failure == null ? observation : observation.error(failure)).stop());
  }

  private static @Nullable String header(Map<String, byte[]> headers, String name) {
    byte[] value = headers.get(name);
    return value == null ? null : new String(value, UTF_8);
  }

  private Observation newObservation(List<Delivery> batch) {
    long now = System.currentTimeMillis();
    for (Delivery delivery : batch) {
      age.record(Math.max(0, now - delivery.timeMillis()), TimeUnit.MILLISECONDS);
    }
    var context = new ReceiverContext<Map<String, byte[]>>(Calls::header);
    context.setCarrier(batch.size() == 1 ? batch.get(0).message().headers() : Map.of());
    return Observation.createNotStarted("braid.handle", () -> context, registry)
        .contextualName("process " + topic)
        .lowCardinalityKeyValue("topic", topic)
        .lowCardinalityKeyValue("group", group);
  }
}
