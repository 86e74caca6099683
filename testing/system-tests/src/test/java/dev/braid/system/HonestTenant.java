package dev.braid.system;

import dev.braid.api.Braid;
import dev.braid.api.GroupSettings;
import dev.braid.api.Message;
import dev.braid.api.Producer;
import dev.braid.api.ProducerOptions;
import dev.braid.api.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Sends a trickle of payments, directly and through a relay, and times each to its delivery. */
final class HonestTenant implements AutoCloseable {
  static final String TOPIC = "payments";

  private final Braid braid;
  private final Map<String, Long> undelivered = new ConcurrentHashMap<>();
  private final AtomicLong longestNanos = new AtomicLong();
  private final List<Producer> producers;
  private final Thread sender;
  private volatile boolean closed;

  HonestTenant(Braid braid) {
    this.braid = braid;
    braid.admin().createTopic(TOPIC, 6, TopicSettings.DEFAULT);
    braid
        .worker(TOPIC, "ledger", delivery -> onDelivered(delivery.message().subKey()))
        .ready()
        .join();
    producers =
        List.of(
            braid.producer(TOPIC),
            braid.producer(TOPIC, ProducerOptions.DEFAULT.withDirectConnections(1)));
    sender = Thread.ofPlatform().daemon().start(this::send);
  }

  private void send() {
    for (int i = 0; !closed; i++) {
      undelivered.put("order-" + i, System.nanoTime());
      var _ =
          producers.get(i % 2).send(Message.of("merchant-" + i % 199, "order-" + i, new byte[8]));
      Wait.millis(10);
    }
  }

  private void onDelivered(String order) {
    Long sentAt = undelivered.remove(order);
    if (sentAt != null) {
      longestNanos.accumulateAndGet(System.nanoTime() - sentAt, Math::max);
    }
  }

  /**
   * Waits up to a limit for all that it has sent so far, and returns the longest wait of any
   * payment since it was last asked.
   */
  Duration longestWait(Duration limit) {
    long asked = System.nanoTime();
    for (long oldest = oldestSend(); oldest - asked < 0; oldest = oldestSend()) {
      if (System.nanoTime() - oldest > limit.toNanos()) {
        return Duration.ofNanos(System.nanoTime() - oldest);
      }
      Wait.millis(10);
    }
    return Duration.ofNanos(longestNanos.getAndSet(0));
  }

  private long oldestSend() {
    return undelivered.values().stream().min(Long::compare).orElse(System.nanoTime());
  }

  /** Throws if another principal has left no room for a new group. */
  void createAndDeleteAGroup() {
    braid.admin().ensureGroup(TOPIC, "audit", GroupSettings.DEFAULT);
    braid.admin().deleteGroup(TOPIC, "audit");
  }

  @Override
  public void close() throws InterruptedException {
    closed = true;
    sender.join();
    producers.forEach(Producer::abort);
  }
}
