package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.NamedProducer;
import dev.braid.client.Producer;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Splits, and lets merge, a lane that 20,000 named producers have written to, and one that none
 * has, in turn. It prints the longest wait of a write to that lane at each seal, and of one to
 * another topic. It asserts only that every producer is still remembered afterwards.
 */
@Tag("slow")
class ManyNamedProducersIT {
  private static final int PRODUCERS = 20_000;
  private static final int WAYS = 8;

  /** Each takes up to 35 s, since a lane that keeps splitting waits longer to merge. */
  private static final int ROUNDS = 7;

  private static final String NAMED = "named";
  private static final String UNNAMED = "unnamed";
  private static final String OTHER = "other";

  /** Each name writes to the first and the last of these, so that every child needs it. */
  private static final List<Message> ENDS =
      IntStream.range(0, 1_000)
          .mapToObj(ManyNamedProducersIT::message)
          .sorted(Comparator.comparingLong(it -> Position.of(it.key(), it.subKey())))
          .toList();

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void sealsCarryEveryProducer() {
    cluster.start(Integer.getInteger("braid.nodes", 3), Map.of("merge-quiet-millis", "2000"));
    cluster.admin.createTopic(NAMED, 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic(UNNAMED, 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic(OTHER, 16, TopicSettings.DEFAULT);
    assertThat(namesWhoseSendsAreDuplicates()).isZero();

    try (NamedProducer named = cluster.braid.namedProducer(NAMED, "probe");
        Producer unnamed = cluster.braid.producer(UNNAMED);
        Producer other = cluster.braid.producer(OTHER)) {
      Probe onNamed = new Probe(number -> named.send(number, message(number)));
      Probe onUnnamed = new Probe(number -> unnamed.send(message(number)));
      Probe bystander = new Probe(number -> other.send(message(number)));
      for (int round = 0; round < ROUNDS; round++) {
        System.out.printf(
            "round %2d, longest waits in ms (own, another topic's): unnamed %s; named %s%n",
            round,
            splitAndMerge(UNNAMED, onUnnamed, bystander),
            splitAndMerge(NAMED, onNamed, bystander));
      }
    }

    assertThat(namesWhoseSendsAreDuplicates()).isEqualTo(PRODUCERS);
  }

  private long namesWhoseSendsAreDuplicates() {
    try (ForkJoinPool threads = new ForkJoinPool(16)) {
      return threads
          .submit(() -> IntStream.range(0, PRODUCERS).parallel().filter(this::sendTwo).count())
          .join();
    }
  }

  private boolean sendTwo(int index) {
    try (NamedProducer producer = cluster.braid.namedProducer(NAMED, "producer-" + index)) {
      var first = producer.send(1_000_000, ENDS.getFirst());
      return producer.send(1_000_001, ENDS.getLast()).join().isDuplicate()
          && first.join().isDuplicate();
    }
  }

  private String splitAndMerge(String topic, Probe own, Probe other) {
    long lane = awaitOpenLanes(topic, 1).getFirst();
    String split = during(() -> cluster.admin.splitLane(lane, WAYS), own, other);
    awaitOpenLanes(topic, WAYS);
    return "split " + split + ", merge " + during(() -> awaitOpenLanes(topic, 1), own, other);
  }

  /** Each probe sends once a millisecond, until half a second after the seal. */
  private static String during(Runnable seal, Probe own, Probe other) {
    CompletableFuture<Void> done =
        CompletableFuture.runAsync(seal).thenRunAsync(() -> Wait.millis(500));
    while (!done.isDone()) {
      own.send();
      other.send();
      Wait.millis(1);
    }
    done.join();
    return "%3d %3d".formatted(own.takeLongestMillis(), other.takeLongestMillis());
  }

  private List<Long> awaitOpenLanes(String name, int count) {
    int topic = cluster.admin.cluster().topic(name).orElseThrow().id();
    Wait.until(() -> assertThat(cluster.admin.cluster().openLanes(topic)).hasSize(count));
    return cluster.admin.cluster().openLanes(topic).stream().map(LaneInfo::id).toList();
  }

  private static Message message(long number) {
    return Message.of("merchant-" + number, "order", new byte[100]);
  }

  private static final class Probe {
    private final LongFunction<CompletableFuture<?>> sender;
    private final List<CompletableFuture<?>> sends = new ArrayList<>();
    private final AtomicLong longestNanos = new AtomicLong();
    private long number;

    Probe(LongFunction<CompletableFuture<?>> sender) {
      this.sender = sender;
    }

    void send() {
      long start = System.nanoTime();
      sends.add(
          sender
              .apply(number++)
              .thenRun(() -> longestNanos.accumulateAndGet(System.nanoTime() - start, Math::max)));
    }

    long takeLongestMillis() {
      sends.forEach(CompletableFuture::join);
      sends.clear();
      return longestNanos.getAndSet(0) / 1_000_000;
    }
  }
}
