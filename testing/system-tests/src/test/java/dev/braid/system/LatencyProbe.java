package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Braid;
import dev.braid.api.Delivery;
import dev.braid.api.Message;
import dev.braid.api.Producer;
import dev.braid.api.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Sends about 1,000 messages a second, and times each to its acknowledgement and its delivery. */
final class LatencyProbe implements AutoCloseable {
  private static final int VALUE_BYTES = 300;

  private final Producer producer;
  private final Worker worker;

  /** Latencies in nanoseconds, by the time of the send. */
  private final Map<Long, Long> acknowledged = new ConcurrentHashMap<>();

  private final Map<Long, Long> delivered = new ConcurrentHashMap<>();

  LatencyProbe(Braid braid, String topic) {
    producer = braid.producer(topic);
    worker = braid.worker(topic, "probe", this::handle);
  }

  private void handle(Delivery delivery) {
    long sentAt = ByteBuffer.wrap(delivery.message().value()).getLong();
    delivered.putIfAbsent(sentAt, System.nanoTime() - sentAt);
  }

  /** Sends until the task ends, requires that all is delivered, and prints the latencies. */
  void runDuring(String phase, Runnable task) {
    acknowledged.clear();
    delivered.clear();
    CompletableFuture<Void> running = CompletableFuture.runAsync(task);
    List<CompletableFuture<?>> sends = new ArrayList<>();
    while (!running.isDone()) {
      long sentAt = System.nanoTime();
      byte[] value = ByteBuffer.allocate(VALUE_BYTES).putLong(sentAt).array();
      sends.add(
          producer
              .send(Message.of("m" + sends.size(), "", value))
              .thenRun(() -> acknowledged.put(sentAt, System.nanoTime() - sentAt)));
      Wait.millis(1);
    }
    running.join();
    sends.forEach(CompletableFuture::join);
    Wait.until(() -> assertThat(delivered.keySet().containsAll(acknowledged.keySet())).isTrue());
    delivered.keySet().retainAll(acknowledged.keySet());
    System.out.printf(
        "%s: %d sends; acknowledgement %s; delivery %s%n",
        phase, sends.size(), describe(acknowledged), describe(delivered));
  }

  private static String describe(Map<Long, Long> latencies) {
    Map<Long, List<Long>> bySecond =
        latencies.keySet().stream()
            .collect(
                Collectors.groupingBy(
                    sentAt -> sentAt / 1_000_000_000,
                    Collectors.mapping(latencies::get, Collectors.toList())));
    return "p99 %.1f ms, and %.1f ms in the worst second"
        .formatted(
            p99Millis(latencies.values()),
            bySecond.values().stream().mapToDouble(LatencyProbe::p99Millis).max().orElseThrow());
  }

  private static double p99Millis(Collection<Long> nanos) {
    return nanos.stream().sorted().toList().get(nanos.size() * 99 / 100) / 1e6;
  }

  @Override
  public void close() {
    producer.close();
    worker.close();
  }
}
