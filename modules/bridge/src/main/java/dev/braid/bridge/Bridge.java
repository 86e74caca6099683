package dev.braid.bridge;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Partitioner;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.producer.KafkaProducer;

/**
 * A worker whose call ends when Kafka has acknowledged its message.
 *
 * <p>No bridge sends a message before Kafka has the previous one of its sub-key. So first copies
 * are in order whatever a failed send or a frozen bridge stores later, and nothing needs fencing. A
 * call must not take a batch, since Kafka's producer carries on past a record that has failed.
 */
public final class Bridge implements AutoCloseable {
  private static final int MAX_IN_FLIGHT = 8_192;

  /** A send that fails is retried at once. A call that times out gives up its whole slice. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofSeconds(5);

  /**
   * What to copy, and where to.
   *
   * @param start where the group starts, if it is new
   * @param timeout for each question to Kafka about its topic
   */
  public record Options(
      String topic,
      GroupSettings start,
      KafkaSettings kafka,
      String kafkaTopic,
      Partitioner by,
      Duration timeout) {}

  private final Destination destination;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Worker worker;
  private final KafkaSilence silence = new KafkaSilence();
  private final org.apache.kafka.clients.admin.Admin kafka;
  private final CompletableFuture<Void> replaced = new CompletableFuture<>();

  private Bridge(Braid braid, Options options, KafkaTopic topic) {
    this.destination = Destination.of(topic, options.by(), groupsOf(braid, options.topic()));
    this.producer = new KafkaProducer<>(options.kafka().values());
    WorkerOptions working =
        WorkerOptions.DEFAULT
            .withName("braid bridge, process " + ProcessHandle.current().pid())
            .withGroup(options.start().withStrict(false)) // Partitions keep no wider order.
            .withConcurrency(MAX_IN_FLIGHT)
            .withHandlerTimeout(options.kafka().longestSend().plus(TIMEOUT_MARGIN));
    this.worker = braid.asyncWorker(options.topic(), destination.group(), working, this::copy);
    this.kafka = AdminClient.create(options.kafka().values());
    topic.watch(kafka, replaced, silence::onAnswer);
    silence.watch(worker);
  }

  /** Throws {@link IllegalStateException} if Kafka's topic is out of reach, or unfit. */
  public static Bridge start(Braid braid, Options options) throws InterruptedException {
    KafkaTopic topic = KafkaTopic.find(options.kafka(), options.kafkaTopic(), options.timeout());
    return new Bridge(braid, options, topic);
  }

  private static List<String> groupsOf(Braid braid, String topic) {
    try (Admin admin = braid.admin()) {
      return admin.cluster().only(it -> it.name().equals(topic)).groups().stream()
          .map(GroupInfo::name)
          .toList();
    }
  }

  private CompletableFuture<Void> copy(Delivery delivery) {
    CompletableFuture<Void> copied = silence.newCall();
    try {
      var _ = producer.send(destination.recordOf(delivery), (_, it) -> silence.onSent(copied, it));
    } catch (RuntimeException e) {
      silence.onSent(copied, e);
    }
    return copied;
  }

  public String group() {
    return destination.group();
  }

  /** How many of the topic's partitions it writes, from the first. */
  public int partitions() {
    return destination.partitions();
  }

  public Worker worker() {
    return worker;
  }

  /** As its worker's. It also fails once Kafka's topic has been deleted and made again. */
  public CompletableFuture<?> stopped() {
    return CompletableFuture.anyOf(worker.stopped(), replaced);
  }

  /** Waits for the sends under way, and commits them. */
  @Override
  public void close() {
    replaced.complete(null);
    kafka.close(Duration.ZERO);
    if (replaced.isCompletedExceptionally()) {
      worker.abort();
    } else {
      worker.close();
    }
    producer.close(Duration.ZERO);
  }
}
