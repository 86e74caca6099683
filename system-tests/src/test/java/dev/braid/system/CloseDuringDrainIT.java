package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Handler;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * "A worker keeps a slice until its calls have ended, even if it is pausing or leaving", so no
 * sub-key is in two calls at once.
 *
 * <p>Trigger: a worker with a concurrency above 1 is closed, as in a deployment, and some of its
 * calls take over 2.2 s, though far less than {@code handlerTimeout}. Either it has read more of
 * one order than it can handle in that timeout, or it has a backlog in which a few calls are slow.
 *
 * <p>Effect: {@link Worker#close} returns in the middle of calls. 2.2 s later another worker is
 * given the same messages, and the rest of their orders, and the first calls end after those.
 *
 * <p>Cause: a draining slice begins calls for {@code handlerTimeout} ({@code Inbox.tidy}), even for
 * new messages while any call is slow ({@code HeldSlice.isDrainDeferred}). The last of them may
 * take as long again. But {@code ThreadedWorker.close} waits for one timeout in all, and then
 * aborts. The simulator does not run that class.
 */
@Tag("slow")
class CloseDuringDrainIT {
  private static final long SLOW_MILLIS = 9_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Map<String, AtomicInteger> callsByOrder = new ConcurrentHashMap<>();
  private final Set<Long> overlapping = new ConcurrentSkipListSet<>();
  private final Set<Long> handled = ConcurrentHashMap.newKeySet();
  private final AtomicInteger callsOfTheLeaver = new AtomicInteger();

  /** The controls: a pause drains in the same way, and a lone call reads nothing ahead. */
  @ParameterizedTest(name = "{0} with a concurrency of {1}")
  @CsvSource({"close, 1", "pause, 4", "close, 4"})
  @KnownBug(value = "close-abandons-calls", cases = "close, 4")
  void aWorkerLeavesInTheMiddleOfOneOrder(String how, int concurrency) {
    leave(how, concurrency, 6, _ -> "order", _ -> SLOW_MILLIS);
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"pause", "close"})
  @KnownBug(value = "close-abandons-calls", cases = "close")
  void aWorkerLeavesABacklogWithAFewSlowCalls(String how) {
    leave(how, 16, 5_000, i -> "order-" + i, offset -> offset % 20 == 0 ? SLOW_MILLIS : 5);
  }

  private void leave(
      String how, int concurrency, int events, IntFunction<String> order, LongUnaryOperator cost) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    try (Producer producer = cluster.braid.producer("payments")) {
      for (int i = 0; i < events; i++) {
        var _ = producer.send(Message.of("merchant", order.apply(i), new byte[1]));
      }
    }
    WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(concurrency);
    Handler slow =
        delivery -> {
          callsOfTheLeaver.incrementAndGet();
          handle(delivery, cost.applyAsLong(delivery.offset()));
          callsOfTheLeaver.decrementAndGet();
        };
    Worker leaver = cluster.braid.worker("payments", "ledger", options, slow);
    Wait.until(() -> assertThat(callsOfTheLeaver).hasPositiveValue());
    Wait.millis(1_000);

    int callsAfterClose = 0;
    try (Braid other = Braid.connect(cluster.seeds())) {
      other.worker("payments", "ledger", options, it -> handle(it, 0)).ready().join();
      if (how.equals("pause")) {
        leaver.pause();
      } else {
        leaver.close();
        callsAfterClose = callsOfTheLeaver.get();
      }
      Wait.until(() -> assertThat(handled.size()).isEqualTo(events));
    }

    SoftAssertions all = new SoftAssertions();
    all.assertThat(callsAfterClose).as("calls under way when close() returned").isZero();
    all.assertThat(overlapping).as("offsets begun during another call of their order").isEmpty();
    all.assertAll();
  }

  private void handle(Delivery delivery, long millis) {
    AtomicInteger calls =
        callsByOrder.computeIfAbsent(delivery.message().subKey(), _ -> new AtomicInteger());
    if (calls.incrementAndGet() > 1) {
      overlapping.add(delivery.offset());
    }
    Wait.millis(millis);
    calls.decrementAndGet();
    handled.add(delivery.offset());
  }
}
