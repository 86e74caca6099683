package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Handler;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HandlerIT {
  private static final int ORDERS = 300;
  private static final int STEPS = 4;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void aMessageOnWhichTheHandlerThrowsIsOfferedAgainBeforeTheNext() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    Producer producer = cluster.braid.producer("payments");
    for (byte step = 1; step <= 3; step++) {
      producer.send(Message.of("merchant", "order", new byte[] {step})).join();
    }

    List<Integer> offers = new CopyOnWriteArrayList<>();
    cluster.braid.worker(
        "payments",
        "ledger",
        delivery -> {
          offers.add((int) delivery.message().value()[0]);
          if (offers.size() == 2 || offers.size() == 3) {
            throw new IOException("the ledger is busy");
          }
        });

    Wait.until(() -> assertThat(offers).containsExactly(1, 2, 2, 2, 3));
  }

  @Test
  void aWorkerWhoseExecutorRejectsEveryCallLosesItsSlices() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    cluster.braid.producer("payments").send(Message.of("merchant", "order", new byte[1])).join();
    AtomicInteger rejected = new AtomicInteger();
    AtomicInteger handled = new AtomicInteger();
    WorkerOptions saturated =
        WorkerOptions.DEFAULT
            .withHandlerTimeout(Duration.ofSeconds(1))
            .withExecutor(
                _ -> {
                  rejected.incrementAndGet();
                  throw new RejectedExecutionException();
                });

    cluster.braid.worker("payments", "ledger", saturated, _ -> {});
    Wait.until(() -> assertThat(rejected).hasValueGreaterThan(40));
    cluster.braid.worker("payments", "ledger", _ -> handled.incrementAndGet());

    Wait.until(() -> assertThat(handled).hasPositiveValue());
  }

  /** The drain begins its last call 2 s after the close, and that ends after the timeout of 3 s. */
  @Test
  void closeWaitsForTheLastCallOfItsDrain() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    Producer producer = cluster.braid.producer("payments");
    for (int i = 0; i < 4; i++) {
      producer.send(Message.of("merchant", "order", new byte[1])).join();
    }
    AtomicInteger calls = new AtomicInteger();
    Worker worker =
        cluster.braid.worker(
            "payments",
            "ledger",
            WorkerOptions.DEFAULT.withConcurrency(4).withHandlerTimeout(Duration.ofSeconds(3)),
            _ -> {
              calls.incrementAndGet();
              Wait.millis(2_200);
              calls.decrementAndGet();
            });
    Wait.until(() -> assertThat(calls).hasPositiveValue());
    Wait.millis(200);

    worker.close();

    assertThat(calls).hasValue(0);
  }

  @Test
  void aStageThatFailsWithAnExceptionThatCannotBePrintedIsRetried() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    cluster.braid.producer("payments").send(Message.of("merchant", "order", new byte[1])).join();
    AtomicInteger attempt = new AtomicInteger();
    Worker worker =
        cluster.braid.asyncWorker(
            "payments",
            "ledger",
            WorkerOptions.DEFAULT,
            delivery -> {
              attempt.set(delivery.attempt());
              return CompletableFuture.failedFuture(new Unprintable());
            });

    Wait.until(() -> assertThat(attempt.get() > 4 || worker.stopped().isDone()).isTrue());

    assertThat(worker.stopped().isDone()).isFalse();
  }

  private static final class Unprintable extends Exception {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException();
    }
  }

  enum Kind {
    BATCH,
    CONCURRENT,
    CONCURRENT_BATCH,
    SMALL_EXECUTOR,
    ASYNC,
    ASYNC_BATCH
  }

  /** One message fails twice. With concurrency, another hangs until all other orders are booked. */
  @ParameterizedTest
  @EnumSource
  void everyKindOfHandlerBooksEachOrderOnceAndInOrder(Kind kind) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 4, TopicSettings.DEFAULT.withSplitting(false));
    Producer producer = cluster.braid.producer("payments");
    for (int i = 0; i < ORDERS * STEPS; i++) {
      var _ =
          producer.send(
              Message.of("m" + i / STEPS % 7, "o" + i / STEPS, new byte[] {(byte) (i % STEPS)}));
    }
    Ledger ledger = new Ledger(kind == Kind.CONCURRENT || kind == Kind.ASYNC);

    try (ExecutorService pool =
            new ThreadPoolExecutor(2, 2, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(4));
        Worker _ = start(kind, ledger, pool)) {
      Wait.until(() -> assertThat(ledger.booked).hasValue(ORDERS * STEPS));
    }

    assertThat(ledger.steps.values()).allMatch(List.of(0, 1, 2, 3)::equals);
    assertThat(ledger.overlaps).hasValue(0);
    assertThat(ledger.largestBatch.get() > 1).isEqualTo(kind.name().contains("BATCH"));
  }

  private Worker start(Kind kind, Ledger ledger, ExecutorService pool) {
    WorkerOptions many = WorkerOptions.DEFAULT.withConcurrency(16).withMaxBatch(50);
    Handler one = delivery -> ledger.book(List.of(delivery));
    Braid braid = cluster.braid;
    return switch (kind) {
      case BATCH -> braid.batchWorker("payments", "ledger", WorkerOptions.DEFAULT, ledger::book);
      case CONCURRENT -> braid.worker("payments", "ledger", many, one);
      case CONCURRENT_BATCH -> braid.batchWorker("payments", "ledger", many, ledger::book);
      case SMALL_EXECUTOR -> braid.worker("payments", "ledger", many.withExecutor(pool), one);
      case ASYNC ->
          braid.asyncWorker("payments", "ledger", many, it -> ledger.bookLater(List.of(it)));
      case ASYNC_BATCH -> braid.asyncBatchWorker("payments", "ledger", many, ledger::bookLater);
    };
  }

  private static final class Ledger {
    final Map<String, List<Integer>> steps = new ConcurrentHashMap<>();
    final AtomicInteger booked = new AtomicInteger();
    final AtomicInteger overlaps = new AtomicInteger();
    final AtomicInteger largestBatch = new AtomicInteger();
    private final Set<String> inCalls = ConcurrentHashMap.newKeySet();
    private final boolean hangs;

    Ledger(boolean hangs) {
      this.hangs = hangs;
    }

    CompletionStage<?> bookLater(List<Delivery> batch) {
      return CompletableFuture.runAsync(() -> book(batch), Thread::startVirtualThread);
    }

    void book(List<Delivery> batch) {
      List<String> orders = batch.stream().map(it -> it.message().subKey()).distinct().toList();
      overlaps.addAndGet((int) orders.stream().filter(order -> !inCalls.add(order)).count());
      largestBatch.accumulateAndGet(batch.size(), Math::max);
      Wait.millis(1);
      if (hangs && orders.contains("o0")) {
        Wait.until(() -> assertThat(booked).hasValueGreaterThanOrEqualTo((ORDERS - 1) * STEPS));
      }
      orders.forEach(inCalls::remove);
      if (batch.stream()
          .anyMatch(
              it -> it.message().subKey().equals("o9") && stepOf(it) == 1 && it.attempt() < 3)) {
        throw new IllegalStateException("the account is locked");
      }
      for (Delivery delivery : batch) {
        steps
            .computeIfAbsent(delivery.message().subKey(), _ -> new CopyOnWriteArrayList<>())
            .add(stepOf(delivery));
      }
      booked.addAndGet(batch.size());
    }

    private static int stepOf(Delivery delivery) {
      return delivery.message().value()[0];
    }
  }
}
