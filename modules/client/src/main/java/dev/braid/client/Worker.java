package dev.braid.client;

import java.util.concurrent.CompletableFuture;

/**
 * One member of a consumer group. Brokers give it slices of lanes, and it hands their messages to
 * its handler.
 *
 * <p>Each call of {@link #ready} or {@link #stopped} returns a new future. Cancelling or completing
 * one does nothing to the worker. Once 1,024 are unfinished, as after much polling, callers may get
 * the same one, until something waits for it.
 */
public interface Worker extends AutoCloseable {
  long id();

  /** Completes once it has found its group, or fails with a {@link BraidException}. */
  CompletableFuture<Void> ready();

  /**
   * Completes when it has stopped, or fails with a {@link BraidException} if its topic or group is
   * deleted. It also fails once calls that have timed out have left it no room for a minute, or for
   * the handler timeout if that is longer: end the process then, so that it is restarted. If the
   * worker's own code fails, as it may while the heap is full, it stops as in a crash, and this
   * fails with that error.
   */
  CompletableFuture<Void> stopped();

  /** Whether {@link #stopped} is done. It keeps nothing, so a health check may ask for ever. */
  boolean isStopped();

  /** Gives its slices back, and stays connected. */
  void pause();

  void resume();

  /** Stops at once, as a crash would: nothing is returned or committed. */
  void abort();

  /**
   * Finishes the calls under way, and any messages that those have overtaken; then returns its
   * slices with their progress, and stops. That takes at most twice the {@linkplain
   * WorkerOptions#handlerTimeout handler timeout}, and leaves running only calls that have timed
   * out. From the thread that calls the handler, it does not wait for that. Any other thread that a
   * call waits for must use {@link #beginClose}, or it waits for itself until the timeout.
   *
   * <p>If this thread is interrupted, it stops waiting, {@linkplain #abort aborts} the worker, and
   * stays interrupted.
   */
  @Override
  void close();

  /**
   * As {@link #close}, but returns at once, on any thread. {@link #stopped} tells when it is done.
   */
  default void beginClose() {
    new Thread(this::close).start();
  }
}
