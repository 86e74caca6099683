package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A worker is aborted or interrupted while its loop is busy. Only the test runs that loop. */
@Timeout(30)
class AbortedWorkerTest {
  private static final long GRANT = 7;

  private final LaneConnection wire = new LaneConnection(new FakeHost());
  private final ManualLoop loop = new ManualLoop();
  private final Queue<Long> handled = new ConcurrentLinkedQueue<>();
  private volatile Worker worker;

  @AfterEach
  void stop() {
    worker.abort();
    loop.runTasks();
  }

  @Test
  void aHandlerThatAbortsIsNotCalledAgain() throws Exception {
    CompletableFuture<Thread> caller = new CompletableFuture<>();
    CompletableFuture<Void> delivered = new CompletableFuture<>();
    CompletableFuture<Void> aborted = new CompletableFuture<>();
    start(
        Optional.empty(),
        () -> {
          caller.complete(Thread.currentThread());
          delivered.join();
          worker.abort();
          aborted.complete(null);
        });
    delivered.complete(null);

    aborted.get();
    while (caller.get().getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }

    assertThat(handled).containsExactly(0L);
  }

  @Test
  void aCallThatWaitsInTheExecutorIsNotMade() throws Exception {
    BlockingQueue<Runnable> queued = new LinkedBlockingQueue<>();
    start(Optional.of(queued::add), () -> {});
    Runnable call = queued.take();

    worker.abort();
    call.run();

    assertThat(handled).isEmpty();
    assertThat(worker.isStopped()).isFalse();
    loop.runTasks();
    assertThat(worker.isStopped()).isTrue();
  }

  @Test
  void anInterruptThatACallLeavesBehindDoesNotReachTheNext() throws Exception {
    CompletableFuture<Void> delivered = new CompletableFuture<>();
    BlockingQueue<Boolean> interrupted = new LinkedBlockingQueue<>();
    start(
        Optional.empty(),
        () -> {
          interrupted.add(Thread.currentThread().isInterrupted());
          delivered.join();
          Thread.currentThread().interrupt();
        });
    delivered.complete(null);

    assertThat(List.of(interrupted.take(), interrupted.take(), interrupted.take()))
        .containsOnly(false);
  }

  @Test
  void anInterruptEndsACloseThatWaitsForACall() throws Exception {
    CompletableFuture<Void> called = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    start(
        Optional.empty(),
        () -> {
          called.complete(null);
          release.join();
        });
    called.get();
    CompletableFuture<Boolean> staysInterrupted = new CompletableFuture<>();
    Thread closer =
        new Thread(
            () -> {
              worker.close();
              staysInterrupted.complete(Thread.currentThread().isInterrupted());
            });
    closer.start();
    closer.interrupt();

    assertThat(staysInterrupted.get()).isTrue();
    loop.runTasks();
    assertThat(worker.isStopped()).isTrue();
    release.complete(null);
  }

  @Test
  void pagesDoNotWakeAHandlerThatIsWaiting() throws Exception {
    CompletableFuture<Thread> caller = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    start(
        Optional.empty(),
        () -> {
          caller.complete(Thread.currentThread());
          release.join();
        });
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long id = caller.get().getId();
    long waitsBefore = threads.getThreadInfo(id).getWaitedCount();

    for (long offset = 3; offset < 103; offset++) {
      deliver(offset);
      Thread.sleep(1);
    }

    assertThat(threads.getThreadInfo(id).getWaitedCount() - waitsBefore).isLessThan(10);
    release.complete(null);
    while (handled.size() < 103) {
      Thread.sleep(1);
    }
  }

  /** It is given three messages of one sub-key. */
  private void start(Optional<Executor> executor, Runnable inCall) {
    var limits = new HandlerLimits(1, 1, 30 * Clock.SECOND, 1 << 20);
    worker =
        new ThreadedWorker(
            new Host(loop, wire::dial, new Random(1)),
            new Contact(List.of(FakeProducers.SEED), ""),
            new WorkerCore.Spec(1, "", "pay", "ledger", GroupSettings.DEFAULT, limits),
            Invoker.of(
                delivery -> {
                  handled.add(delivery.offset());
                  inCall.run();
                }),
            executor,
            Duration.ofHours(1),
            ConcurrentHashMap.newKeySet());
    loop.runTasks();
    var routes =
        new Routes(List.of(), List.of(), List.of(new Routes.ToNode(1, FakeProducers.SEED)));
    wire.answer(
        new Reply.Answer(
            1, new Result.TopicMap(1, 1, List.of(new Result.Joinable("ledger", 1, true)), routes)));
    wire.answer(new Reply.Welcome(Limits.PROTOCOL_VERSION, 1, 1, 0, 0));
    wire.answer(new Reply.Assign(GRANT, 1, 1, Range.ALL, 0, 0, 0, List.of()));
    wire.answer(new Reply.Lease(loop.nanos(), List.of(GRANT), List.of(0)));
    for (long offset = 0; offset < 3; offset++) {
      deliver(offset);
    }
  }

  private void deliver(long offset) {
    Message message = Message.of("shop", "order", new byte[1]);
    byte[] record = Records.encode(new MessageId(1, offset), message);
    byte[] items = new ByteWriter().varint(0).varint(0).bytes(record).finish();
    wire.answer(new Reply.Deliver(GRANT, new Page(1, offset, offset + 1, items), false));
  }

  /** Takes tasks from any thread. Its clock stands still. */
  private static final class ManualLoop implements Loop {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    void runTasks() {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public long nanos() {
      return 1;
    }

    @Override
    public long wallMillis() {
      return 0;
    }
  }
}
