package dev.braid.protocol.port;

import java.util.concurrent.Executor;

/**
 * An event loop: the single thread that owns a set of state machines. Only its clock, {@link
 * #execute} and {@link #isCurrentThread} may be used from other threads.
 */
public interface Loop extends Clock, Executor {
  /** Runs the task after the current work, in order of submission. */
  @Override
  void execute(Runnable task);

  void schedule(long delayNanos, Runnable task);

  /**
   * Runs the task in a principal's share of the loop, in order with that principal's requests, and
   * only while it has room in the memory budget. A loop that is not shared runs it at once.
   *
   * @param bytes what the task holds, which is charged to the principal while it waits
   */
  default void executeFor(MemoryAccount principal, int bytes, Runnable task) {
    task.run();
  }

  /** False for a simulated loop, which has no thread of its own. */
  default boolean isCurrentThread() {
    return false;
  }
}
