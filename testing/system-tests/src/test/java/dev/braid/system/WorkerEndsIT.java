package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Handler;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Neither an {@link Error} in the handler nor a cancelled future ends a worker, or strands it. */
class WorkerEndsIT {
  private static final String TOPIC = "payments";
  private static final int MERCHANTS = 200;

  /** Java matches a repeated group by recursion, so a long text overflows the stack. */
  private static final Pattern MEMO = Pattern.compile("(\\w|\\s)*");

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Set<String> booked = ConcurrentHashMap.newKeySet();
  private Producer producer;

  @BeforeEach
  void start() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic(TOPIC, 8, TopicSettings.DEFAULT.withSplitting(false));
    producer = cluster.braid.producer(TOPIC);
  }

  @Test
  void aMessageThatCausesAnErrorHoldsUpNoOtherLane() {
    Handler handler =
        delivery -> {
          String memo = new String(delivery.message().value(), UTF_8);
          if (MEMO.matcher(memo).matches()) {
            booked.add(delivery.message().key());
          }
        };
    List<Worker> workers = hire(4, handler);
    producer.send(Message.of("odd", "order", "a".repeat(100_000).getBytes(UTF_8))).join();
    Wait.millis(15_000);

    LaneInfo blocked = laneOf("odd");
    List<String> others = merchants().stream().filter(it -> !laneOf(it).equals(blocked)).toList();
    sendOneEach(others);
    awaitBooked(others);
    long ended = workers.stream().filter(worker -> worker.stopped().isDone()).count();
    assertThat(booked.size())
        .as("merchants of other lanes that were booked; %d of 4 workers have ended", ended)
        .isEqualTo(others.size());
  }

  /**
   * Kotlin's {@code await} and Reactor's {@code fromFuture} cancel the future that they wait on.
   */
  @Test
  void aClosedWorkerGivesUpItsSlicesThoughTheWaitForItWasCancelled() {
    Handler handler = delivery -> booked.add(delivery.message().key());
    Worker first = hire(2, handler).getFirst();
    first.stopped().cancel(false);
    first.close();
    Wait.millis(5_000);

    sendOneEach(merchants());
    awaitBooked(merchants());
    assertThat(booked.size()).as("merchants that were booked").isEqualTo(MERCHANTS);
  }

  private List<Worker> hire(int count, Handler handler) {
    List<Worker> workers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      workers.add(cluster.braid.worker(TOPIC, "ledger", handler));
      workers.getLast().ready().join();
    }
    Wait.millis(3_000); // The slices spread.
    return workers;
  }

  private static List<String> merchants() {
    return IntStream.range(0, MERCHANTS).mapToObj(i -> "merchant-" + i).toList();
  }

  private void sendOneEach(List<String> keys) {
    keys.stream()
        .map(key -> producer.send(Message.of(key, "order", "paid".getBytes(UTF_8))))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** For longer than the default handler timeout. */
  private void awaitBooked(List<String> keys) {
    for (int i = 0; i < 450 && !booked.containsAll(keys); i++) {
      Wait.millis(100);
    }
  }

  private LaneInfo laneOf(String key) {
    long position = Position.of(key, "order");
    return cluster.admin.cachedCluster().lanes().stream()
        .filter(lane -> lane.range().contains(position))
        .findFirst()
        .orElseThrow();
  }
}
