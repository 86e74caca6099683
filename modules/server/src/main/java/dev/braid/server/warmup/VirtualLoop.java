package dev.braid.server.warmup;

import dev.braid.protocol.port.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** A loop that runs on its caller's thread, and whose clock jumps from each task to the next. */
final class VirtualLoop implements Loop {
  private record Task(long dueAt, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueAt).thenComparingLong(Task::order));
  private final long epochMillis = System.currentTimeMillis();
  private long now = SECOND;
  private long scheduled;

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(now + Math.max(0, delayNanos), scheduled++, task));
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return epochMillis + now / MILLISECOND;
  }

  void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Gives up after so long. */
  void runUntil(BooleanSupplier condition, long nanos) {
    long deadline = now + nanos;
    while (!condition.getAsBoolean()) {
      if (tasks.isEmpty() || tasks.peek().dueAt > deadline) {
        now = deadline;
        return;
      }
      Task task = tasks.remove();
      now = task.dueAt;
      task.action.run();
    }
  }
}
