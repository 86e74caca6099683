package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Handler;
import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A worker whose calls hang must lose its slices to a healthy one after {@code handlerTimeout}.
 *
 * <p>Trigger: a worker has a concurrency above 1, and a call hangs on the worker's own thread. That
 * is where an asynchronous handler is called, and where an executor with {@code CallerRunsPolicy}
 * runs a call once its pool is full.
 *
 * <p>Cause: only that thread begins calls ({@code ThreadedWorker.run}), so no more can begin, and
 * none can time out. But {@code Scheduler.isStuck} waits for as many timeouts as the concurrency.
 * So the worker says that it is taking work and nearly idle, and keeps every other slice for ever.
 */
@Tag("slow")
class BlockedWorkerThreadIT {
  private static final int MESSAGES = 400;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final CountDownLatch database = new CountDownLatch(1);
  private final CountDownLatch hung = new CountDownLatch(1);
  private final ExecutorService pool =
      new ThreadPoolExecutor(
          2,
          2,
          0,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  enum Kind {
    /** A control. */
    ASYNC_WITH_CONCURRENCY_1,
    /** A control. */
    BLOCKING_WITH_CONCURRENCY_16,
    ASYNC_WITH_CONCURRENCY_16,
    CALLER_RUNS_WITH_CONCURRENCY_16
  }

  @AfterEach
  void endTheCalls() {
    database.countDown();
    pool.shutdown();
  }

  @ParameterizedTest
  @EnumSource
  void aHealthyWorkerTakesOver(Kind kind) throws InterruptedException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 8, TopicSettings.DEFAULT.withSplitting(false));
    Producer producer = cluster.braid.producer("payments");
    for (int i = 0; i < MESSAGES; i++) {
      producer.send(Message.of("merchant" + i, "order", new byte[1])).join();
    }
    startHangingWorker(kind);
    hung.await();
    Set<String> handled = ConcurrentHashMap.newKeySet();
    cluster.braid.worker("payments", "ledger", it -> handled.add(it.message().key()));

    for (int tenths = 0; tenths < 600 && handled.size() < MESSAGES; tenths++) {
      Wait.millis(100);
    }

    Snapshot now = cluster.snapshot();
    GroupLag lag = GroupLag.of(now, now.topic("payments"), now.group("payments", "ledger"));
    assertThat(handled.size())
        .as("handled in 60 timeouts; workers %s, stuck %s", lag.workers(), lag.stuck())
        .isEqualTo(MESSAGES);
  }

  private void startHangingWorker(Kind kind) {
    WorkerOptions one = WorkerOptions.DEFAULT.withHandlerTimeout(Duration.ofSeconds(1));
    WorkerOptions many = one.withConcurrency(16);
    Handler hang =
        _ -> {
          hung.countDown();
          database.await(); // As for a connection from an exhausted pool.
        };
    var _ =
        switch (kind) {
          case ASYNC_WITH_CONCURRENCY_1, ASYNC_WITH_CONCURRENCY_16 ->
              cluster.braid.asyncWorker(
                  "payments",
                  "ledger",
                  kind == Kind.ASYNC_WITH_CONCURRENCY_1 ? one : many,
                  delivery -> {
                    hang.handle(delivery);
                    return CompletableFuture.completedFuture(null);
                  });
          case BLOCKING_WITH_CONCURRENCY_16 ->
              cluster.braid.worker("payments", "ledger", many, hang);
          case CALLER_RUNS_WITH_CONCURRENCY_16 ->
              cluster.braid.worker("payments", "ledger", many.withExecutor(pool), hang);
        };
  }
}
