package dev.braid.gateway.kafka;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** For {@link PortCost}: sends that end only when their topic's reader has them. */
final class Readers {
  private final KafkaCluster cluster;
  private final Braid braid;
  private final AtomicLong numbers = new AtomicLong();
  private final Map<Long, CompletableFuture<Void>> unread = new ConcurrentHashMap<>();

  Readers(KafkaCluster cluster, Braid braid) {
    this.cluster = cluster;
    this.braid = braid;
  }

  void startWorker(String topic) {
    var _ = braid.worker(topic, "ledger", it -> onRead(it.message().value()));
  }

  /** Of a new copy. It commits every 5 s, as by default. */
  void startConsumer(String topic) {
    cluster.copy(topic, 64);
    Thread.ofPlatform().daemon().start(() -> consume(topic));
  }

  private void consume(String topic) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            cluster.consumerPorts(),
            "group.id",
            "ledger",
            "auto.offset.reset",
            "earliest");
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, bytes, bytes)) {
      consumer.assign(
          consumer.partitionsFor(topic).stream()
              .map(it -> new TopicPartition(topic, it.partition()))
              .toList());
      while (true) {
        consumer.poll(Duration.ofSeconds(1)).forEach(it -> onRead(it.value()));
      }
    }
  }

  private void onRead(byte[] value) {
    unread.remove(ByteBuffer.wrap(value).getLong()).complete(null);
  }

  PortCost.Sender senderTo(String topic) {
    Producer producer = braid.producer(topic);
    return message -> {
      long number = numbers.incrementAndGet();
      CompletableFuture<Void> read = new CompletableFuture<>();
      unread.put(number, read);
      byte[] value = ByteBuffer.wrap(message.value().clone()).putLong(number).array();
      return producer
          .send(Message.of(message.key(), message.subKey(), value))
          .thenCompose(_ -> read);
    };
  }
}
