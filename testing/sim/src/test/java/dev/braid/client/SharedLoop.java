package dev.braid.client;

import dev.braid.protocol.port.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A simulated loop that real threads may use. The thread that runs the world is its thread. */
final class SharedLoop implements Loop {
  private final Loop simulated;
  private final Thread owner = Thread.currentThread();
  private final Queue<Runnable> submitted = new ConcurrentLinkedQueue<>();
  private volatile long nanos;

  SharedLoop(Loop simulated) {
    this.simulated = simulated;
    this.nanos = simulated.nanos();
  }

  /** Passes on the tasks submitted so far, and shows the other threads the time. */
  void synchronise() {
    nanos = simulated.nanos();
    for (Runnable task = submitted.poll(); task != null; task = submitted.poll()) {
      simulated.execute(task);
    }
  }

  @Override
  public void execute(Runnable task) {
    submitted.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    simulated.schedule(delayNanos, task);
  }

  @Override
  public boolean isCurrentThread() {
    return Thread.currentThread() == owner;
  }

  @Override
  public long nanos() {
    return isCurrentThread() ? simulated.nanos() : nanos;
  }

  @Override
  public long wallMillis() {
    return simulated.wallMillis();
  }
}
