package dev.braid.client;

import dev.braid.client.core.Contact;
import dev.braid.client.core.worker.HandlerCall;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.net.FailStop;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WorkerCore} on a shared loop, and begins the handler's calls on a thread of its
 * own. That thread makes the calls itself, unless they block and several may be under way, or the
 * application has an executor for them.
 */
final class ThreadedWorker implements Worker, WorkerCore.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private static final long WATCH_NANOS = Clock.SECOND;

  /**
   * One of its own threads goes on to further calls for this long, since waking another costs
   * several µs. It is short because a call may be waiting for a virtual thread's carrier.
   */
  private static final long RUN_ON_NANOS = Clock.MILLISECOND / 4;

  private final FailStop loop;
  private final Loop sharedLoop;
  private final WorkerCore core;
  private final WorkerCore.Spec spec;
  private final Invoker invoker;
  private final Thread thread;

  /** Null if the worker's own thread makes the calls. */
  private final Executor executor;

  /**
   * Calls that the executor has yet to accept; at most the concurrency. For the worker's thread.
   */
  private final Queue<HandlerCall> unsubmitted = new ArrayDeque<>();

  private volatile boolean rejected;

  /**
   * Whether the worker's thread is in a call. It looks for work afterwards anyway, and to unpark it
   * now would wake a handler that is waiting for something else.
   */
  private volatile boolean isCalling;

  /** No call may begin, though the loop may have yet to stop the core. */
  private volatile boolean aborted;

  private volatile boolean hasHung;

  private final Optional<ExecutorService> ownExecutor;
  private final ThreadLocal<Boolean> inCall = new ThreadLocal<>();
  private final Set<ThreadedWorker> running;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final Milestone whenReady = new Milestone(ready);
  private final Milestone whenStopped = new Milestone(stopped);

  ThreadedWorker(
      Host host,
      Contact contact,
      WorkerCore.Spec spec,
      Invoker invoker,
      Optional<Executor> given,
      Duration timeout,
      Set<ThreadedWorker> running) {
    this.loop = new FailStop(host, this::tryToStop);
    this.sharedLoop = host.loop();
    this.core = new WorkerCore(loop.host(), contact, spec, this);
    this.spec = spec;
    this.invoker = invoker;
    this.running = running;
    this.thread = new Thread(this::run, "braid-worker-" + spec.group());
    this.ownExecutor =
        given.isEmpty() && invoker.blocks() && spec.limits().concurrency() > 1
            ? Optional.of(HandlerThreads.create(thread.getName()))
            : Optional.empty();
    this.executor = given.or(() -> ownExecutor).orElse(null);
    running.add(this);
    start();
    loop.execute(() -> core.start(Waits.nanos(timeout), () -> ready.complete(null)));
  }

  /** Another thread keeps the JVM alive in its place, since a hung call must not do that. */
  private void start() {
    thread.setDaemon(true);
    thread.start();
    new Thread(this::outliveThread, "braid-keeper-" + spec.group()).start();
  }

  private void outliveThread() {
    try {
      while (thread.isAlive() && !hasHung) {
        thread.join(WATCH_NANOS / Clock.MILLISECOND);
      }
    } catch (InterruptedException toldToEnd) {
      Thread.currentThread().interrupt();
    }
  }

  /** Its loop may have lost one of its tasks. */
  void fail(Error cause) {
    loop.fail(cause);
  }

  private void run() {
    try {
      long watchAt = loop.nanos() + WATCH_NANOS;
      while (!hasEnded()) {
        submit();
        HandlerCall call = aborted || isWaitingForExecutor() ? null : core.inbox().begin();
        if (call == null) {
          park();
          if (loop.nanos() >= watchAt) {
            watchAt = loop.nanos() + WATCH_NANOS;
            loop.execute(core::keepTicking); // It throws if the loop has ended.
          }
        } else if (executor == null) {
          isCalling = true;
          invoke(call);
          isCalling = false;
        } else {
          unsubmitted.add(call);
        }
      }
    } catch (RuntimeException | Error fatal) {
      loop.fail(fatal);
    }
    while (loop.failure() != null && !tryToStop()) {
      park();
    }
    ownExecutor.ifPresent(ExecutorService::shutdown);
    if (loop.failure() != null && stopped.isCompletedExceptionally()) {
      LOG.error("A worker of group {} has failed", spec.group(), loop.failure());
    }
  }

  private void park() {
    LockSupport.parkNanos(this, WATCH_NANOS);
    Thread.interrupted(); // A handler's leftover interrupt would turn parking into spinning.
  }

  private boolean hasEnded() {
    return stopped.isDone() || loop.failure() != null;
  }

  /** Stops as in a crash, after a failure of its own code. False if the heap is still full. */
  private boolean tryToStop() {
    wake();
    try {
      running.remove(this);
      ready.completeExceptionally(loop.failure());
      stopped.completeExceptionally(loop.failure());
      whenReady.completeCopies();
      whenStopped.completeCopies();
      sharedLoop.execute(core::abort);
      return true;
    } catch (RejectedExecutionException loopHasEnded) {
      return true;
    } catch (OutOfMemoryError again) {
      return false;
    }
  }

  /**
   * A call that the executor rejects waits here as it would in the executor's queue. So it times
   * out, and its slices go to other workers, if the executor never has room.
   */
  private void submit() {
    try {
      while (!unsubmitted.isEmpty()) {
        HandlerCall call = unsubmitted.peek();
        executor.execute(() -> invokeIfLeased(call));
        unsubmitted.remove();
        rejected = false;
      }
    } catch (RejectedExecutionException full) {
      if (executor instanceof ExecutorService service && service.isShutdown()) {
        throw full;
      }
      rejected = true;
    }
  }

  /** Backpressure, until the call that it has rejected times out. */
  private boolean isWaitingForExecutor() {
    return !unsubmitted.isEmpty() && core.inbox().isLeased(unsubmitted.peek());
  }

  private void invokeIfLeased(HandlerCall call) {
    try {
      if (aborted || hasEnded() || !core.inbox().start(call)) {
        core.inbox().cancel(call);
        wake();
      } else {
        inCall.set(true);
        long until = loop.nanos() + (ownExecutor.isPresent() ? RUN_ON_NANOS : 0);
        boolean more = invoke(call);
        for (HandlerCall next; more && (next = beginBefore(until)) != null; ) {
          more = invoke(next);
        }
        wakeIf(more);
      }
    } catch (RuntimeException | Error fatal) {
      loop.fail(fatal);
    } finally {
      inCall.remove();
    }
  }

  /** The worker's thread may be asleep, and the call that ended may have freed several. */
  private HandlerCall beginBefore(long nanos) {
    if (loop.nanos() >= nanos || aborted || hasEnded()) {
      return null;
    }
    HandlerCall call = core.inbox().begin();
    wakeIf(call != null && core.inbox().mayBegin());
    return call;
  }

  private void wakeIf(boolean more) {
    if ((more || rejected) && Thread.currentThread() != thread) {
      wake();
    }
  }

  /**
   * Says whether the call has ended, and another may be able to begin. An interrupt that one call
   * leaves behind must not fail the next.
   */
  private boolean invoke(HandlerCall call) {
    boolean wasInterrupted = Thread.interrupted();
    boolean more = callHandler(call);
    if (wasInterrupted && Thread.currentThread() != thread) {
      Thread.currentThread().interrupt(); // It may be the application's, to stop its executor.
    }
    return more;
  }

  /** An {@link Error} is a failure like any other: a message can cause one, on every worker. */
  private boolean callHandler(HandlerCall call) {
    CompletionStage<?> stage;
    try {
      stage = invoker.invoke(call);
    } catch (Throwable failure) {
      return end(call, failure);
    }
    if (stage == null) {
      return end(call, null);
    }
    // Not whenComplete, which would wrap the failure, and so ask it for its message.
    stage.handle(
        (result, failure) -> {
          wakeIf(end(call, failure));
          return null;
        });
    return false;
  }

  private boolean end(HandlerCall call, Throwable failure) {
    try {
      if (failure != null) {
        logFailure(call, failure);
      }
      return failure == null ? core.inbox().succeed(call) : core.inbox().fail(call, failure);
    } catch (RuntimeException | Error fatal) {
      loop.fail(fatal); // A stage would swallow it.
      return false;
    }
  }

  private void logFailure(HandlerCall call, Throwable failure) {
    try {
      print(call, failure);
    } catch (Throwable unprintable) {
      LOG.warn("The handler of group {} threw a {}", spec.group(), failure.getClass().getName());
    }
  }

  private void print(HandlerCall call, Throwable failure) {
    if (call.size() == 1) {
      Delivery delivery = call.delivery(0);
      LOG.warn(
          "The handler of group {} failed on message {} (attempt {}), which will be retried",
          spec.group(),
          delivery.id(),
          delivery.attempt(),
          failure);
    } else {
      LOG.warn(
          "The handler of group {} failed on a batch of {}, which will be retried in halves: {}",
          spec.group(),
          call.size(),
          failure.toString());
    }
  }

  @Override
  public void wake() {
    if (!isCalling) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void onStopped(Optional<Problem> problem) {
    running.remove(this);
    if (core.hasHung()) {
      LOG.error("In group {}, {}", spec.group(), problem.map(Problem::message).orElse(""));
    }
    ready.completeExceptionally(
        new BraidException(
            problem.orElse(new Problem(Problem.Code.UNAVAILABLE, "the worker was stopped"))));
    problem.ifPresentOrElse(
        it -> stopped.completeExceptionally(new BraidException(it)), () -> stopped.complete(null));
    hasHung = core.hasHung();
    wake();
  }

  @Override
  public long id() {
    return spec.id();
  }

  @Override
  public CompletableFuture<Void> ready() {
    return whenReady.future();
  }

  @Override
  public CompletableFuture<Void> stopped() {
    return whenStopped.future();
  }

  @Override
  public boolean isStopped() {
    return stopped.isDone();
  }

  @Override
  public void pause() {
    core.inbox().revokeAll();
    onLoop(() -> core.setPaused(true));
  }

  @Override
  public void resume() {
    onLoop(() -> core.setPaused(false));
  }

  @Override
  public void abort() {
    onLoop(core::abort); // First, so that no cancelled call's report gets ahead of it.
    aborted = true;
  }

  @Override
  public void close() {
    beginClose();
    if (!wouldWaitForItself()) {
      awaitClose();
    }
  }

  @Override
  public void beginClose() {
    if (!hasEnded()) {
      core.inbox().close();
      onLoop(core::leave);
    }
  }

  /** Whether this thread is in one of its calls, or is its loop. */
  boolean wouldWaitForItself() {
    return Thread.currentThread() == thread || inCall.get() != null || loop.isCurrentThread();
  }

  /**
   * A drain begins calls for one timeout, and the last may take another. The core then stops by
   * itself, so this waits that long only if its loop is not running.
   */
  void awaitClose() {
    long longestNanos = 2 * spec.limits().timeoutNanos() + Limits.LEASE_NANOS;
    Waits.await(stopped.exceptionally(failure -> null), longestNanos);
    abort();
  }

  private void onLoop(Runnable task) {
    try {
      if (!stopped.isDone()) {
        loop.execute(task);
      }
    } catch (RejectedExecutionException loopHasEnded) {
      loop.fail(loopHasEnded);
    }
  }
}
