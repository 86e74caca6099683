package dev.braid.client;

import dev.braid.client.core.Contact;
import dev.braid.client.core.WorkerCore;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link WorkerCore} on a shared loop, and its handler on a thread of its own. */
final class ThreadedWorker implements Worker, WorkerCore.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private final Loop loop;
  private final WorkerCore core;
  private final WorkerCore.Spec spec;
  private final Handler handler;
  private final Thread thread;
  private final Set<Runnable> closers;
  private final Runnable closer = this::close;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  ThreadedWorker(
      Host host,
      Contact contact,
      WorkerCore.Spec spec,
      Handler handler,
      Duration timeout,
      Set<Runnable> closers) {
    this.loop = host.loop();
    this.core = new WorkerCore(host, contact, spec, this);
    this.spec = spec;
    this.handler = handler;
    this.closers = closers;
    this.thread = new Thread(this::run, "braid-worker-" + spec.group());
    closers.add(closer);
    thread.start();
    loop.execute(() -> core.start(Waits.nanos(timeout), () -> ready.complete(null)));
  }

  private void run() {
    try {
      while (!stopped.isDone()) {
        if (!core.inbox().takeTurn(this::handle, loop)) {
          LockSupport.park(this);
          Thread.interrupted(); // A handler's leftover interrupt would turn parking into spinning.
        }
      }
    } catch (Error fatal) {
      stopped.completeExceptionally(fatal);
      loop.execute(core::abort);
      throw fatal;
    }
  }

  private boolean handle(Delivery delivery) {
    try {
      handler.handle(delivery);
      return true;
    } catch (Exception e) {
      LOG.warn(
          "The handler of group {} failed on message {}, which will be offered again",
          spec.group(),
          delivery.id(),
          e);
      return false;
    }
  }

  @Override
  public void wake() {
    LockSupport.unpark(thread);
  }

  @Override
  public void onStopped(Optional<Problem> problem) {
    closers.remove(closer);
    ready.completeExceptionally(
        new BraidException(
            problem.orElse(new Problem(Problem.Code.UNAVAILABLE, "the worker was stopped"))));
    problem.ifPresentOrElse(
        it -> stopped.completeExceptionally(new BraidException(it)), () -> stopped.complete(null));
    wake();
  }

  @Override
  public long id() {
    return spec.id();
  }

  @Override
  public CompletableFuture<Void> ready() {
    return ready;
  }

  @Override
  public CompletableFuture<Void> stopped() {
    return stopped;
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
    onLoop(core::abort);
  }

  @Override
  public void close() {
    if (stopped.isDone()) {
      return;
    }
    core.inbox().close();
    onLoop(core::leave);
    if (Thread.currentThread() != thread && !loop.isCurrentThread()) {
      stopped
          .exceptionally(failure -> null)
          .completeOnTimeout(null, spec.handlerTimeoutNanos(), TimeUnit.NANOSECONDS)
          .join();
      abort();
    }
  }

  private void onLoop(Runnable task) {
    if (!stopped.isDone()) {
      loop.execute(task);
    }
  }
}
