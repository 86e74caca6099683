package dev.braid.micrometer;

import dev.braid.api.Admin;
import dev.braid.api.AsyncHandler;
import dev.braid.api.BatchHandler;
import dev.braid.api.Braid;
import dev.braid.api.Delivery;
import dev.braid.api.Handler;
import dev.braid.api.NamedProducer;
import dev.braid.api.Producer;
import dev.braid.api.ProducerOptions;
import dev.braid.api.Worker;
import dev.braid.api.WorkerOptions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.observation.ObservationRegistry;
import java.util.List;

/**
 * Wraps a client so that each send and each handler call is a Micrometer observation.
 *
 * <ul>
 *   <li>{@code braid.send} lasts from a send to its acknowledgement, and is tagged by topic.
 *   <li>{@code braid.handle} lasts for a handler's call, and is tagged by topic and group.
 *   <li>The timer {@code braid.delivery.age} counts the messages that reach a handler, and records
 *       how long ago each was stored.
 * </ul>
 *
 * <p>If the registry has a tracer, as in Spring Boot with Micrometer Tracing, then a send carries
 * its trace context in headers (W3C {@code traceparent} by default), and the handler's call for
 * that message continues the trace. A call for a batch of several messages starts a new trace. A
 * named producer adds no headers, since a replayed message must be identical to its first copy.
 */
public final class ObservedBraid implements Braid {
  private final Braid braid;
  private final MeterRegistry meters;
  private final ObservationRegistry observations;

  /** Closing this client closes the one that it wraps. */
  public ObservedBraid(Braid braid, MeterRegistry meters, ObservationRegistry observations) {
    this.braid = braid;
    this.meters = meters;
    this.observations = observations;
  }

  @Override
  public Producer producer(String topic, ProducerOptions options) {
    return new ObservedProducer(braid.producer(topic, options), new Sends(observations, topic));
  }

  @Override
  public NamedProducer namedProducer(String topic, String name, ProducerOptions options) {
    return new ObservedNamedProducer(
        braid.namedProducer(topic, name, options), new Sends(observations, topic));
  }

  @Override
  public Worker worker(String topic, String group, WorkerOptions options, Handler handler) {
    Calls calls = new Calls(meters, observations, topic, group);
    return braid.worker(
        topic, group, options, it -> calls.observe(List.of(it), batch -> handler.handle(it)));
  }

  @Override
  public Worker batchWorker(
      String topic, String group, WorkerOptions options, BatchHandler handler) {
    Calls calls = new Calls(meters, observations, topic, group);
    return braid.batchWorker(topic, group, options, batch -> calls.observe(batch, handler));
  }

  @Override
  public Worker asyncWorker(
      String topic, String group, WorkerOptions options, AsyncHandler<Delivery> handler) {
    Calls calls = new Calls(meters, observations, topic, group);
    return braid.asyncWorker(
        topic, group, options, it -> calls.observeAsync(List.of(it), batch -> handler.handle(it)));
  }

  @Override
  public Worker asyncBatchWorker(
      String topic, String group, WorkerOptions options, AsyncHandler<List<Delivery>> handler) {
    Calls calls = new Calls(meters, observations, topic, group);
    return braid.asyncBatchWorker(
        topic, group, options, batch -> calls.observeAsync(batch, handler));
  }

  @Override
  public Admin admin() {
    return braid.admin();
  }

  @Override
  public void close() {
    braid.close();
  }
}
