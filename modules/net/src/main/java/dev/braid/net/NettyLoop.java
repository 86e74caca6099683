package dev.braid.net;

import static java.util.Objects.requireNonNull;

import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.MemoryAccount;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Loop} on one Netty thread. A turn is one iteration of the event loop; frames sent during
 * a turn are flushed at its end.
 */
final class NettyLoop implements Loop {
  /** Time starts at a day, so that zero reads as long ago. */
  private static final long FIRST_NANOS = TimeUnit.DAYS.toNanos(1);

  private static final long ORIGIN_NANOS = System.nanoTime() - FIRST_NANOS;

  final SingleThreadIoEventLoop thread;
  final DirectWriter directWriter = new DirectWriter();

  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> endOfTurn = new ArrayDeque<>();
  private final Runnable endTurn = this::endTurn;
  private boolean stopped;

  /** Null unless this loop sleeps between turns when busy. */
  private @Nullable WakeupPacer pacer;

  /** Null unless this is a node's main loop. */
  private @Nullable LoopInbox inbox;

  private boolean holdsClock;

  /** When the current task began, if the clock is frozen during tasks; otherwise 0. */
  private long heldNanos;

  private record Task(NettyLoop loop, Runnable task) implements Runnable {
    @Override
    public void run() {
      loop.run(task);
    }
  }

  NettyLoop(String name, Consumer<Throwable> onFailure) {
    this.thread = Transport.newThread(name);
    this.onFailure = onFailure;
  }

  Host newHost(Optional<Tls> tls) {
    return new Host(this, new Dialer(this, tls), new WideRandom());
  }

  /** Enables fair queueing among principals. Call before submitting any work. */
  LoopInbox openInbox() {
    inbox = new LoopInbox(this);
    return inbox;
  }

  /** Call before submitting any work. */
  NettyLoop pacedBy(WakeupPacer pacer) {
    this.pacer = pacer;
    return this;
  }

  /**
   * Freezes the clock within each task, as in the simulator. Not for a loop that runs an
   * application's callbacks, which may wait for time to pass.
   */
  NettyLoop holdingClock() {
    holdsClock = true;
    return this;
  }

  @Override
  public long nanos() {
    return thread.inEventLoop() && heldNanos != 0 ? heldNanos : runningNanos();
  }

  private static long runningNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(new Task(this, task));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // run() reports failures.
  public void schedule(long delayNanos, Runnable task) {
    // From the task's own time, so that timers that were set for one instant share a turn.
    long elapsed = runningNanos() - nanos();
    thread.schedule(() -> run(task), delayNanos - Math.max(0, elapsed), TimeUnit.NANOSECONDS);
  }

  @Override
  public void executeFor(MemoryAccount principal, int bytes, Runnable task) {
    if (inbox == null) {
      task.run();
    } else {
      inbox.add(principal, bytes, task);
    }
  }

  @Override
  public boolean isCurrentThread() {
    return thread.inEventLoop();
  }

  /** Runs a task inline and reports its failure, which Netty would only log. */
  void run(Runnable task) {
    if (stopped) {
      return;
    }
    countEvent();
    heldNanos = holdsClock ? runningNanos() : 0;
    try {
      task.run();
    } catch (Throwable failure) {
      onFailure.accept(failure);
    } finally {
      heldNanos = 0;
    }
  }

  /** From any thread. Runs the task on a paced loop, interrupting its sleep. */
  void executeNow(Runnable task) {
    thread.execute(
        () -> {
          countEvent();
          task.run();
        });
    requireNonNull(pacer).wake();
  }

  /** Counts one event towards the pacer's load estimate. */
  void countEvent() {
    if (pacer != null) {
      if (pacer.beginTurn()) {
        atEndOfTurn(() -> {}); // So that the turn has an end, even if it sends nothing.
      }
      pacer.countEvent();
    }
  }

  void atEndOfTurn(Runnable task) {
    if (endOfTurn.isEmpty()) {
      thread.executeAfterEventLoopIteration(endTurn);
    }
    endOfTurn.add(task);
  }

  private void endTurn() {
    while (!endOfTurn.isEmpty()) {
      run(endOfTurn.peek()); // Left in the queue meanwhile, so that tasks it adds run in this pass.
      endOfTurn.remove();
    }
    if (pacer != null) {
      pacer.endTurn();
    }
  }

  /** Runs what was submitted before this call, sends what that queued, and runs nothing more. */
  void stop() {
    if (thread.isShuttingDown()) {
      return;
    }
    Runnable last =
        () -> {
          endTurn();
          stopped = true;
        };
    var done = thread.submit(last);
    if (!thread.inEventLoop()) {
      done.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
    Transport.stop(thread);
  }
}
