package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Threads wait for room, and give up, while two nodes of three stall again and again. */
@Tag("slow")
@Timeout(400)
class RefusedInTurnIT {
  private static final int THREADS = 12;
  private static final int SUB_KEYS = 4;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private volatile boolean sending = true;
  private volatile boolean resending = true;

  @AfterEach
  void stopThreads() {
    sending = false;
    resending = false;
  }

  @Test
  void everyMessageIsStoredOnceInTheOrderOfTheCalls() throws Exception {
    cluster.start(3, Map.of());
    var senders =
        List.of(new Senders("patient", 60_000), new Senders("a", 500), new Senders("b", 500));
    Wait.millis(10_000);
    for (int turn = 0; turn < 8; turn++) {
      List<LocalNode> two = new ArrayList<>(cluster.processes.nodes());
      two.remove(turn % 3);
      two.forEach(LocalNode::pause);
      Wait.millis(1_500);
      two.forEach(LocalNode::resume);
      Wait.millis(3_000);
    }
    sending = false;

    for (Senders each : senders) {
      each.check();
    }
    assertThat(senders.getLast().thrown).as("sends that stopped waiting").hasPositiveValue();
  }

  /** They share a few sub-keys and a small buffer, and retry as the Javadoc says. */
  private final class Senders {
    final String topic;
    final Producer producer;
    final int[] calls = new int[SUB_KEYS];
    final AtomicInteger saved = new AtomicInteger();
    final AtomicInteger thrown = new AtomicInteger();
    final ConcurrentSkipListMap<Long, SendException> refused = new ConcurrentSkipListMap<>();
    final List<Thread> threads = new ArrayList<>();

    Senders(String topic, int maxBlockMillis) {
      this.topic = topic;
      cluster.admin.createTopic(topic, 3, TopicSettings.DEFAULT);
      producer =
          cluster.braid.producer(
              topic,
              ProducerOptions.DEFAULT
                  .withBufferBytes(4096)
                  .withDeadline(Duration.ofMillis(700))
                  .withMaxBlock(Duration.ofMillis(maxBlockMillis)));
      Thread.ofPlatform().daemon().start(this::resendWhatWasThrown);
      for (int i = 0; i < THREADS; i++) {
        threads.add(Thread.ofPlatform().daemon().start(this::send));
      }
    }

    private void send() {
      while (sending) {
        int key = ThreadLocalRandom.current().nextInt(SUB_KEYS);
        Wait.millis(attempt(() -> producer.send(next(key))) ? 1 : 300);
      }
    }

    private Message next(int key) {
      return Message.of("m" + key, "o", ByteBuffer.allocate(12).putInt(calls[key]++).array());
    }

    private void resendWhatWasThrown() {
      while (resending) {
        var first = refused.pollFirstEntry();
        if (first == null) {
          Wait.millis(2);
        } else {
          attempt(() -> producer.resend(first.getValue()));
        }
      }
    }

    /** False if it threw. */
    private boolean attempt(Supplier<CompletableFuture<MessageId>> send) {
      synchronized (producer) {
        try {
          var _ = send.get().whenComplete((_, failure) -> onAnswer(failure));
          return true;
        } catch (SendException e) {
          thrown.incrementAndGet();
          refused.put(e.id().counter(), e);
          return false;
        }
      }
    }

    private void onAnswer(Throwable failure) {
      if (failure == null) {
        saved.incrementAndGet();
      } else if (failure instanceof SendException it && it.isRetriable()) {
        attempt(() -> producer.resend(it));
      }
    }

    void check() throws InterruptedException {
      for (Thread thread : threads) {
        thread.join();
      }
      int sent = IntStream.of(calls).sum();
      Wait.until(() -> assertThat(saved).as(topic).hasValue(sent));
      Map<String, Queue<Integer>> got = new ConcurrentHashMap<>();
      try (var _ =
          cluster.braid.worker(
              topic,
              "g",
              it ->
                  got.computeIfAbsent(it.message().key(), _ -> new ConcurrentLinkedQueue<>())
                      .add(ByteBuffer.wrap(it.message().value()).getInt()))) {
        Wait.until(
            () -> assertThat(got.values().stream().mapToInt(Queue::size).sum()).isEqualTo(sent));
      }
      for (int key = 0; key < SUB_KEYS; key++) {
        List<Integer> numbers = List.copyOf(got.get("m" + key));
        assertThat(IntStream.range(0, calls[key]).filter(i -> numbers.get(i) != i))
            .as("calls out of their places, in topic %s", topic)
            .isEmpty();
      }
    }
  }
}
