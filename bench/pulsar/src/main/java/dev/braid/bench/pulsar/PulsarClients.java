package dev.braid.bench.pulsar;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.history.Positions;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Time;
import dev.braid.bench.load.Payloads;
import dev.braid.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.pulsar.client.api.v5.Message;
import org.apache.pulsar.client.api.v5.MessageId;
import org.apache.pulsar.client.api.v5.Producer;
import org.apache.pulsar.client.api.v5.PulsarClient;
import org.apache.pulsar.client.api.v5.PulsarClientException;
import org.apache.pulsar.client.api.v5.StreamConsumer;
import org.apache.pulsar.client.api.v5.config.BackoffPolicy;
import org.apache.pulsar.client.api.v5.config.BatchingPolicy;
import org.apache.pulsar.client.api.v5.config.ConnectionPolicy;
import org.apache.pulsar.client.api.v5.config.MemorySize;
import org.apache.pulsar.client.api.v5.config.SubscriptionInitialPosition;
import org.apache.pulsar.client.api.v5.schema.Schema;

/**
 * Stock producers and stream consumers. A client has several threads of its own, so those of one
 * process share a client and its connections, which favours Pulsar.
 */
final class PulsarClients implements Clients {
  /** Below this rate from one producer to one segment, lingering gathers next to nothing. */
  private static final int LINGER_FROM_RATE = 100;

  private final PulsarClient client;
  private final BatchingPolicy batching;
  private final boolean salts;

  PulsarClients(Workload workload, Seeds seeds, int threads, boolean salts) {
    this.salts = salts;
    double rate =
        workload.peakRate()
            / workload.producers().count()
            / (salts ? workload.cluster().lanes() : 1);
    int linger =
        PulsarTarget.OVERRIDES.number(
            "producer", "linger.ms", rate < LINGER_FROM_RATE ? 0 : salts ? 10 : 5);
    batching =
        linger == 0
            ? BatchingPolicy.ofDisabled()
            : BatchingPolicy.builder()
                .maxPublishDelay(Duration.ofMillis(linger))
                .maxMessages(Place.LARGEST_BATCH)
                .build();
    try {
      client =
          PulsarClient.builder()
              .serviceUrl("pulsar://" + seeds.brokers())
              .memoryLimit(MemorySize.ofGigabytes(2))
              .operationTimeout(Duration.ofMinutes(2))
              .connectionPolicy(
                  ConnectionPolicy.builder()
                      .ioThreads(threads)
                      .callbackThreads(threads)
                      .connectionsPerBroker(threads)
                      .connectionBackoff(
                          BackoffPolicy.exponential(Duration.ofMillis(100), Duration.ofMillis(500)))
                      .build())
              .build();
    } catch (PulsarClientException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public Sender sender(Receipts receipts) {
    return new PulsarSender(receipts);
  }

  @Override
  public Reader reader(Workload.Group group, String name, boolean freezable, Sink sink) {
    PulsarReader reader = new PulsarReader(group, name, sink);
    Thread.ofPlatform().name(name).daemon().start(reader::run);
    return reader;
  }

  private final class PulsarSender implements Sender {
    private final Receipts receipts;
    private final CompletableFuture<Producer<byte[]>> producer =
        client
            .newProducer(Schema.bytes())
            .topic(PulsarTarget.TOPIC_URL)
            .batchingPolicy(batching)
            .blockIfQueueFull(false)
            .sendTimeout(Duration.ofMinutes(2))
            .createAsync();

    PulsarSender(Receipts receipts) {
      this.receipts = receipts;
    }

    @Override
    public void awaitReady() {
      producer.join();
    }

    @Override
    public void send(String key, String subKey, byte[] payload, long ticket) {
      long position = salts ? Positions.salted(key, subKey) : Positions.startOf(key);
      var _ =
          producer
              .join()
              .async()
              .newMessage()
              .key(Envelope.routingKey(position))
              .value(new Envelope(key, payload).value())
              .send()
              .whenComplete(
                  (id, failure) -> {
                    if (failure == null) {
                      receipts.settle(ticket, Send.Outcome.ACKED, Place.of(id).fingerprint());
                    } else if (failure
                        instanceof PulsarClientException.MemoryBufferIsFullException) {
                      receipts.settle(ticket, Send.Outcome.NOT_WRITTEN, 0);
                    } else {
                      receipts.settle(ticket, Send.Outcome.UNKNOWN, 0);
                    }
                  });
    }

    @Override
    public Routing routing() {
      return null;
    }

    @Override
    public void abort() {
      var _ = producer.thenCompose(it -> it.async().close());
    }

    @Override
    public void close() {
      producer.join().async().flush().exceptionally(_ -> null).join();
      abort();
    }
  }

  private final class PulsarReader implements Reader {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MOST_UNACKNOWLEDGED = 500;

    private final CompletableFuture<StreamConsumer<byte[]>> joined;
    private final Sink sink;
    private final int batch;
    private volatile boolean paused;
    private volatile boolean aborted;

    PulsarReader(Workload.Group group, String name, Sink sink) {
      this.batch = group.handler().batch();
      this.sink = sink;
      joined =
          client
              .newStreamConsumer(Schema.bytes())
              .topic(PulsarTarget.TOPIC_URL)
              .subscriptionName(group.name())
              .subscriptionInitialPosition(SubscriptionInitialPosition.EARLIEST)
              .consumerName(name)
              .subscribeAsync();
    }

    void run() {
      // Pulsar's client cannot be made to crash. Closing leaves the group, which flatters it.
      try (StreamConsumer<byte[]> consumer = joined.join()) {
        while (!aborted) {
          if (paused) {
            Time.sleep(10 * Time.MILLISECOND);
          } else {
            handleWaiting(consumer);
          }
        }
      } catch (PulsarClientException e) {
        throw new IllegalStateException(e);
      }
    }

    private void handleWaiting(StreamConsumer<byte[]> consumer) throws PulsarClientException {
      List<Received> polled = new ArrayList<>();
      MessageId last = null;
      while (polled.size() < Math.max(MOST_UNACKNOWLEDGED, batch)) {
        Message<byte[]> message = consumer.receive(last == null ? POLL : Duration.ZERO);
        if (message == null) {
          break;
        }
        polled.add(received(message));
        last = message.id();
      }
      sink.handleInBatches(polled, batch);
      if (last != null) {
        consumer.acknowledgeCumulative(last);
      }
    }

    private static Received received(Message<byte[]> message) {
      Envelope envelope = Envelope.of(message.data());
      Place place = Place.of(message.id());
      return new Received(
          envelope.key(),
          Send.subKey(Payloads.order(envelope.payload())),
          envelope.payload(),
          place.segment(),
          place.offset(),
          place.fingerprint());
    }

    @Override
    public void awaitReady() {
      joined.join();
    }

    @Override
    public void setPaused(boolean value) {
      paused = value;
    }

    @Override
    public void freeze(Runnable wait) {
      throw new UnsupportedOperationException("Pulsar's network threads are shared");
    }

    @Override
    public void abort() {
      aborted = true;
    }
  }
}
