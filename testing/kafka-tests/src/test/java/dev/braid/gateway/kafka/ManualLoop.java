package dev.braid.gateway.kafka;

import dev.braid.protocol.port.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** A loop whose time passes only when the test says so. */
final class ManualLoop implements Loop {
  private record Task(long due, long order, Runnable work) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::due).thenComparingLong(Task::order));
  private long now;
  private long submitted;

  /** Runs every task that is due by then. */
  void advance(long nanos) {
    long end = now + nanos;
    while (!tasks.isEmpty() && tasks.element().due() <= end) {
      now = tasks.element().due();
      tasks.remove().work().run();
    }
    now = end;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(now + delayNanos, submitted++, task));
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return now / MILLISECOND;
  }
}
