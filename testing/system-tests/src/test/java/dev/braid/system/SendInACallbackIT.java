package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With the Javadoc's {@code untilSaved}, a send "is refused only for a full buffer, or behind a
 * failure that is final". The load and the outage are those of {@link SendBesideAResendIT}.
 */
@Tag("slow")
class SendInACallbackIT {
  private static final int ORDERS = 10;
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(3));

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @RegisterExtension final TestCluster healthy = new TestCluster();

  /** Each event is sent once another producer has saved it. An own thread is the control. */
  @ParameterizedTest(name = "in a callback of the other producer: {0}")
  @ValueSource(booleans = {true, false})
  void everyOrderGoesOnAfterTheOutage(boolean inCallback) {
    start(cluster);
    start(healthy);
    try (ExecutorService own = Executors.newSingleThreadExecutor();
        Producer producer = cluster.braid.producer("payments", OPTIONS);
        Producer first = healthy.braid.producer("payments")) {
      Executor executor = inCallback ? Runnable::run : own;
      sendThroughAnOutage(
          producer,
          order ->
              first
                  .send(event(order))
                  .thenComposeAsync(_ -> send(producer, order, () -> {}), executor));
    }
  }

  /** The sender and the retry each take one lock of the application's, for a moment. */
  @ParameterizedTest(name = "they take the same lock: {0}")
  @ValueSource(booleans = {true, false})
  void aSendUnderALockHoldsUpNoCallback(boolean same) {
    start(cluster);
    Object senders = new Object();
    Object retries = same ? senders : new Object();
    long[] attempts = {0};
    long[] longestNanos = {0};
    Runnable count =
        () -> {
          synchronized (retries) {
            attempts[0]++;
          }
        };
    try (Producer producer = cluster.braid.producer("payments", OPTIONS)) {
      sendThroughAnOutage(
          producer,
          order -> {
            synchronized (senders) {
              long start = System.nanoTime();
              CompletableFuture<MessageId> sent = send(producer, order, count);
              longestNanos[0] = Math.max(longestNanos[0], System.nanoTime() - start);
              return sent;
            }
          });
    } finally {
      System.out.printf("the longest send took %d ms%n", longestNanos[0] / 1_000_000);
    }
  }

  private void sendThroughAnOutage(
      Producer producer, IntFunction<CompletableFuture<MessageId>> sender) {
    sender.apply(0).join();
    List<CompletableFuture<MessageId>> sends = new ArrayList<>();
    cluster.processes.node(1).pause();
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(8);
    while (System.nanoTime() < end) {
      IntStream.range(0, ORDERS).forEach(order -> sends.add(sender.apply(order)));
      Wait.millis(2);
    }
    cluster.processes.node(1).resume();
    Wait.until(() -> assertThat(sends.stream().allMatch(CompletableFuture::isDone)).isTrue());

    long failed = sends.stream().filter(CompletableFuture::isCompletedExceptionally).count();
    assertThat(
            IntStream.range(0, ORDERS)
                .filter(it -> send(producer, it, () -> {}).exceptionally(_ -> null).join() == null)
                .boxed())
        .as("orders that are refused after the outage; %d of %d failed", failed, sends.size())
        .isEmpty();
  }

  private static void start(TestCluster cluster) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
  }

  private static CompletableFuture<MessageId> send(
      Producer producer, int order, Runnable onAttempt) {
    CompletableFuture<MessageId> sent;
    try {
      sent = producer.send(event(order));
    } catch (SendException refused) {
      sent = CompletableFuture.failedFuture(refused);
    }
    return Resends.untilSaved(producer, sent, onAttempt);
  }

  private static Message event(int order) {
    return Message.of("merchant", "order-" + order, new byte[10]);
  }
}
