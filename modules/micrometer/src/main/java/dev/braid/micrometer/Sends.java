package dev.braid.micrometer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import io.micrometer.observation.transport.SenderContext;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Observes the sends to one topic. */
record Sends(ObservationRegistry registry, String topic) {
  /**
   * Gives {@code send} the trace headers. It returns the send's own future, so that callbacks run
   * on the same thread and in the same order as without an observation.
   */
  <T> CompletableFuture<T> observe(Function<Map<String, byte[]>, CompletableFuture<T>> send) {
    Map<String, byte[]> headers = new HashMap<>();
    var context =
        new SenderContext<Map<String, byte[]>>(
            (carrier, name, value) -> headers.put(name, value.getBytes(UTF_8)));
    context.setCarrier(headers);
    Observation observation =
        Observation.createNotStarted("braid.send", () -> context, registry)
            .contextualName("send " + topic)
            .lowCardinalityKeyValue("topic", topic)
            .start();
    try {
      CompletableFuture<T> sent = send.apply(headers);
      Calls.stopAfter(sent, observation);
      return sent;
    } catch (RuntimeException e) {
      observation.error(e).stop();
      throw e;
    }
  }
}
