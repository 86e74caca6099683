package dev.braid.gateway.kafka;

import dev.braid.cli.BraidMain;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Partitioner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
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

  /** Of a new copy, whose copier it gives. It commits every 5 s, as by default. */
  Program startConsumer(StockBroker launcher, String topic) throws IOException {
    cluster.admin.createPartitions(topic, 64, Partitioner.SUB_KEY);
    Thread.ofPlatform().daemon().start(() -> consume(cluster.consumerPorts(), topic));
    return launcher.java(BraidMain.class, List.of("partitions", "run", seeds()));
  }

  /** The same consumer, behind a bridge in a process of its own. */
  Program startBridge(StockBroker kafka, String topic) throws Exception {
    kafka.create(topic, 64, Map.of("max.message.bytes", "2097152"));
    Thread.ofPlatform().daemon().start(() -> consume(kafka.address, topic));
    return kafka.java(
        BraidMain.class, List.of("bridge", topic, "--kafka=" + kafka.address, seeds()));
  }

  private String seeds() {
    return "--seeds=" + KafkaCluster.joined(cluster.processes.seeds());
  }

  private void consume(String servers, String topic) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", servers, "group.id", "ledger", "auto.offset.reset", "earliest");
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, bytes, bytes)) {
      consumer.subscribe(List.of(topic));
      while (true) {
        consumer.poll(Duration.ofSeconds(1)).forEach(it -> onRead(it.value()));
      }
    }
  }

  private void onRead(byte[] value) {
    Optional.ofNullable(unread.remove(ByteBuffer.wrap(value).getLong()))
        .ifPresent(it -> it.complete(null));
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
