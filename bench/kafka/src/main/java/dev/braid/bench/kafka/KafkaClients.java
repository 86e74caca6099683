package dev.braid.bench.kafka;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Target;
import dev.braid.bench.history.Positions;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Time;
import dev.braid.bench.load.Payloads;
import dev.braid.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.BufferExhaustedException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Stock Kafka producers and group consumers. A message's ID is its partition and offset. */
final class KafkaClients implements Clients {
  /** Below this rate for each producer, lingering gathers nothing and only adds to the wait. */
  private static final int LINGER_FROM_RATE = 250;

  /** From this rate, a producer fills its requests without a long linger. */
  private static final int LARGE_PRODUCER_RATE = 10_000;

  /** For all producers together, so that a few large ones also outlast a failover. */
  private static final long BUFFER_BYTES = 4L << 30;

  private final Endpoint endpoint;
  private final boolean salts;
  private final int partitions;
  private final int lingerMillis;
  private final int batchBytes;
  private final long bufferBytes;

  KafkaClients(Workload workload, Endpoint endpoint, boolean salts) {
    this.endpoint = endpoint;
    this.salts = salts;
    this.partitions = workload.cluster().lanes();
    double rate = workload.peakRate() / workload.producers().count();
    boolean large = rate >= LARGE_PRODUCER_RATE;
    this.lingerMillis = rate < LINGER_FROM_RATE ? 0 : large ? 4 : salts ? 28 : 5;
    this.batchBytes = (salts ? 8 << 10 : 64 << 10) * (large ? 4 : 1);
    this.bufferBytes = Math.max(32 << 20, BUFFER_BYTES / workload.producers().count());
  }

  private Map<String, Object> settings(String party, Map<String, Object> own) {
    Map<String, Object> all = KafkaTls.forClient(endpoint);
    all.putAll(
        Map.of(
            "enable.metrics.push",
            false,
            "metric.reporters",
            "",
            "send.buffer.bytes",
            -1,
            "receive.buffer.bytes",
            -1));
    all.putAll(own);
    all.putAll(KafkaTarget.OVERRIDES.of(party));
    return all;
  }

  @Override
  public Sender sender(Receipts receipts) {
    return new KafkaSender(receipts);
  }

  @Override
  public Reader reader(Workload.Group group, String name, boolean freezable, Sink sink) {
    KafkaReader reader = new KafkaReader(group, name, sink);
    Thread.ofPlatform().name(name).daemon().start(reader::run);
    return reader;
  }

  private final class KafkaSender implements Sender {
    private final Receipts receipts;
    private final KafkaProducer<String, byte[]> producer =
        new KafkaProducer<>(
            settings(
                "producer",
                Map.of(
                    "acks",
                    "all",
                    "enable.idempotence",
                    true,
                    "max.in.flight.requests.per.connection",
                    1,
                    "linger.ms",
                    lingerMillis,
                    "batch.size",
                    batchBytes,
                    "buffer.memory",
                    bufferBytes,
                    "max.request.size",
                    2 << 20,
                    "max.block.ms",
                    0,
                    // A send never waits, so a producer must keep its map through an outage.
                    "metadata.recovery.strategy",
                    "none")),
            new StringSerializer(),
            new ByteArraySerializer());

    KafkaSender(Receipts receipts) {
      this.receipts = receipts;
    }

    @Override
    public void awaitReady() {
      while (true) {
        try {
          producer.partitionsFor(Target.TOPIC);
          return;
        } catch (KafkaException noMapYet) {
          Time.sleep(20 * Time.MILLISECOND);
        }
      }
    }

    @Override
    public void send(String key, String subKey, byte[] payload, long ticket) {
      int partition =
          KafkaControl.partition(
              salts ? Positions.salted(key, subKey) : Positions.of(key, subKey), partitions);
      try {
        var _ =
            producer.send(
                new ProducerRecord<>(Target.TOPIC, partition, key, payload),
                (stored, failure) -> {
                  if (failure == null) {
                    receipts.settle(
                        ticket,
                        Send.Outcome.ACKED,
                        Clients.fingerprint(partition, stored.offset()));
                  } else {
                    receipts.settle(
                        ticket,
                        failure instanceof BufferExhaustedException
                            ? Send.Outcome.NOT_WRITTEN
                            : Send.Outcome.UNKNOWN,
                        0);
                  }
                });
      } catch (KafkaException | IllegalStateException closed) {
        receipts.settle(ticket, Send.Outcome.NOT_WRITTEN, 0);
      }
    }

    @Override
    public Routing routing() {
      return null;
    }

    @Override
    public void abort() {
      producer.close(Duration.ZERO);
    }

    @Override
    public void close() {
      producer.close();
    }
  }

  private final class KafkaReader implements Reader {
    private static final Duration POLL = Duration.ofMillis(100);

    private final KafkaConsumer<String, byte[]> consumer;
    private final Sink sink;
    private final int batch;
    private final CompletableFuture<Void> joined = new CompletableFuture<>();
    private volatile boolean paused;
    private volatile boolean aborted;

    KafkaReader(Workload.Group group, String name, Sink sink) {
      this.batch = group.handler().batch();
      this.sink = sink;
      consumer =
          new KafkaConsumer<>(
              settings(
                  "consumer",
                  Map.of(
                      "group.id",
                      group.name(),
                      "max.poll.records",
                      Math.max(500, batch),
                      "client.id",
                      name,
                      "session.timeout.ms",
                      3_000,
                      "heartbeat.interval.ms",
                      500,
                      "partition.assignment.strategy",
                      CooperativeStickyAssignor.class.getName(),
                      "auto.offset.reset",
                      "earliest",
                      "auto.commit.interval.ms",
                      1_000,
                      "max.partition.fetch.bytes",
                      4 << 20)),
              new StringDeserializer(),
              new ByteArrayDeserializer());
    }

    void run() {
      consumer.subscribe(List.of(Target.TOPIC));
      while (!aborted) {
        if (!joined.isDone() && consumer.groupMetadata().generationId() > 0) {
          joined.complete(null);
        }
        if (paused) {
          consumer.pause(consumer.assignment());
        } else if (!consumer.paused().isEmpty()) {
          consumer.resume(consumer.paused());
        }
        List<Received> polled = new ArrayList<>();
        for (ConsumerRecord<String, byte[]> record : consumer.poll(POLL)) {
          polled.add(
              new Received(
                  record.key(),
                  Send.subKey(Payloads.order(record.value())),
                  record.value(),
                  record.partition(),
                  record.offset(),
                  Clients.fingerprint(record.partition(), record.offset())));
        }
        sink.handleInBatches(polled, batch);
      }
      // Kafka's client cannot be made to crash. This leaves the group at once, which flatters it.
      consumer.close(CloseOptions.timeout(Duration.ZERO));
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
      throw new UnsupportedOperationException("Kafka's network thread is out of reach");
    }

    @Override
    public void abort() {
      aborted = true;
    }
  }
}
