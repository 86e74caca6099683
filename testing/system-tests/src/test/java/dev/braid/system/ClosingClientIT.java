package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Ways of closing a client that leave a thread waiting for ever. Each test gives its cause. */
@Tag("slow")
class ClosingClientIT {
  private static final Duration SOON = Duration.ofSeconds(15);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Braid braid;

  @BeforeEach
  void start() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    cluster.braid.producer("pay").send(Message.of("merchant", "order", new byte[] {7})).join();
    braid = Braid.builder().seeds(cluster.processes.seeds()).timeout(Duration.ofSeconds(3)).build();
  }

  @AfterEach
  void close() {
    braid.close();
  }

  @Test
  void controlAnAdminsCallEndsAtItsTimeout() {
    callAnAdminOfADeadCluster(false);
  }

  /**
   * Cause: {@code BlockingAdmin.call} joins a future that only the loop completes, and {@code
   * Braid.close} stops the loop without failing it. {@code join} ignores interrupts too.
   */
  @Test
  void anAdminsCallEndsWhenAnotherThreadClosesTheClient() {
    callAnAdminOfADeadCluster(true);
  }

  private void callAnAdminOfADeadCluster(boolean closing) {
    cluster.processes.kill();
    CompletableFuture<?> ended =
        CompletableFuture.runAsync(() -> braid.admin().cluster(), Thread::startVirtualThread)
            .exceptionally(_ -> null);
    Wait.millis(1_000);
    if (closing) {
      braid.close();
    }
    assertThat(ended).as("a call with a timeout of 3 s").succeedsWithin(SOON);
  }

  @Test
  void controlAConcurrentHandlerMayCloseItsWorker() {
    CompletableFuture<Worker> self = new CompletableFuture<>();
    WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(4);
    self.complete(braid.worker("pay", "ledger", options, _ -> self.join().close()));
    assertThat(self.join().stopped()).succeedsWithin(SOON);
  }

  /**
   * Cause: from a handler, {@code ThreadedWorker.close} does not wait, so {@code Braid.close} stops
   * the loop before {@code onStopped} can run. The worker's thread is no daemon, and parks for
   * ever: the JVM cannot exit.
   */
  @Test
  void aConcurrentHandlerMayCloseTheClient() {
    WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(4);
    Worker worker = braid.worker("pay", "ledger", options, _ -> braid.close());
    assertThat(worker.stopped().exceptionally(_ -> null)).succeedsWithin(SOON);
  }

  /** Workers are closed before producers, so that their last calls can still send. */
  @Test
  void otherCallsMayStillSendOnceAHandlerHasClosedTheClient() {
    cluster.admin.createTopic("receipts", 1, TopicSettings.DEFAULT);
    Producer receipts = braid.producer("receipts");
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    braid.worker(
        "pay",
        "auditor",
        _ -> {
          begun.join();
          braid.close();
          closed.complete(null);
        });
    CompletableFuture<Object> receipt = new CompletableFuture<>();
    braid.worker(
        "pay",
        "ledger",
        delivery -> {
          begun.complete(null);
          closed.join();
          try {
            receipt.complete(receipts.send(delivery.message()).join());
          } catch (RuntimeException e) {
            receipt.completeExceptionally(e);
          }
        });

    assertThat(receipt).succeedsWithin(SOON);
  }

  /**
   * "From the handler, it does not wait." Cause: {@code ThreadedWorker.close} knows a handler only
   * by its thread. So a stage waits for itself until {@code handlerTimeout}, and the worker then
   * stops as in a crash.
   */
  @Test
  @KnownBug(value = "close-hangs", failure = "to be completed within")
  void anAsynchronousHandlerMayCloseItsWorker() {
    CompletableFuture<Worker> self = new CompletableFuture<>();
    self.complete(
        braid.asyncWorker(
            "pay",
            "ledger",
            WorkerOptions.DEFAULT,
            _ -> CompletableFuture.runAsync(() -> self.join().close())));
    assertThat(self.join().stopped()).succeedsWithin(SOON);
  }

  @Test
  void anAsynchronousHandlerMayBeginToCloseItsWorker() {
    CompletableFuture<Worker> self = new CompletableFuture<>();
    self.complete(
        braid.asyncWorker(
            "pay",
            "ledger",
            WorkerOptions.DEFAULT.withHandlerTimeout(Duration.ofHours(1)),
            _ -> CompletableFuture.runAsync(() -> self.join().beginClose())));
    assertThat(self.join().stopped()).succeedsWithin(SOON);
  }

  /**
   * Trigger: a thread that was interrupted, as by {@code shutdownNow}, leaves its try block with a
   * send unanswered. Cause: the producer's {@code close} throws, and {@code Braid.close} skips the
   * other closers. The order of those is random, so it takes several workers to see it every time.
   */
  @Test
  void anInterruptedCloseStillStopsTheWorkers() {
    List<Worker> workers =
        Stream.generate(() -> braid.worker("pay", "ledger", _ -> {})).limit(10).toList();
    workers.forEach(worker -> worker.ready().join());
    var producers = Stream.generate(() -> braid.producer("pay")).limit(10).toList();
    producers.forEach(producer -> producer.ready().join());
    cluster.processes.node(1).pause();
    for (var producer : producers) {
      var _ = producer.send(Message.of("merchant", "order", new byte[1]));
    }

    Thread.currentThread().interrupt();
    try {
      braid.close();
    } catch (RuntimeException mayComplain) {
      // But it must have closed everything.
    }
    Thread.interrupted();
    cluster.processes.node(1).resume();

    Wait.millis(3_000);
    assertThat(workers.stream().filter(worker -> !worker.stopped().isDone()).count())
        .as("workers that still run")
        .isZero();
  }

  /**
   * "The same message is offered again." Trigger: a handler decrypts or wipes the value in place,
   * and then throws. Cause: {@code Retries.onFailedAlone} keeps the decoded {@code Delivery}, so
   * the retry has the changed bytes under the original ID.
   */
  @Test
  void aRetryHasTheBytesThatWereSent() {
    List<Byte> offered = new CopyOnWriteArrayList<>();
    braid.worker(
        "pay",
        "ledger",
        delivery -> {
          byte[] value = delivery.message().value();
          offered.add(value[0]);
          value[0] ^= 0x55;
          if (delivery.attempt() == 1) {
            throw new IllegalStateException("the database is busy");
          }
        });
    Wait.until(() -> assertThat(offered).hasSize(2));
    assertThat(offered).containsExactly((byte) 7, (byte) 7);
  }
}
