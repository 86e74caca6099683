package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends "event0", "event1" and so on until it is closed. Two in three are the hot merchant's. Some
 * orders last through every fault.
 */
final class Sale implements AutoCloseable {
  private record Send(Message message, CompletableFuture<MessageId> id) {}

  private final KafkaCluster cluster;
  private final List<Send> sends = new ArrayList<>();
  private final CompletableFuture<Void> trading;
  private volatile boolean isOver;
  private volatile int sent;

  /** It sends a burst of so many every 2 ms. */
  Sale(KafkaCluster cluster, String topic, int burst) {
    this.cluster = cluster;
    this.trading =
        CompletableFuture.runAsync(() -> trade(topic, burst), Thread.ofPlatform()::start);
  }

  private void trade(String topic, int burst) {
    var options = ProducerOptions.DEFAULT.withDeadline(KafkaCluster.LIMIT);
    try (Producer producer = cluster.braid.producer(topic, options)) {
      for (int i = 0; !isOver; sent = ++i) {
        String key = i % 3 > 0 ? "hot" : "shop" + i % 50;
        String order = "order" + (i % 2 == 0 ? i % 101 : i / 40);
        Message message = Message.of(key, order, ("event" + i).getBytes(UTF_8));
        sends.add(new Send(message, producer.send(message)));
        LockSupport.parkNanos(i % burst == 0 ? 2_000_000 : 0);
      }
    }
  }

  int sent() {
    return sent;
  }

  /** Once it has closed: the judges' file of what was acknowledged. */
  Path record() throws IOException {
    return Files.write(
        cluster.folder.resolve("sent.txt"), sends.stream().map(Sale::lineOf).toList());
  }

  private static String lineOf(Send send) {
    Message it = send.message;
    return String.join(
        " ", it.key(), it.subKey(), new String(it.value(), UTF_8), "" + send.id.join());
  }

  @Override
  public void close() {
    isOver = true;
    trading.join();
  }
}
