package dev.braid.client;

import java.util.concurrent.CompletableFuture;

/**
 * One member of a consumer group. Brokers give it slices of lanes, and it hands their messages to
 * its {@link Handler}.
 */
public interface Worker extends AutoCloseable {
  long id();

  /** Completes once it has found its group, or fails with a {@link BraidException}. */
  CompletableFuture<Void> ready();

  /**
   * Completes when it has stopped, or fails with a {@link BraidException} if its topic or group is
   * deleted.
   */
  CompletableFuture<Void> stopped();

  /** Gives its slices back, and stays connected. */
  void pause();

  void resume();

  /** Stops at once, as a crash would: nothing is returned or committed. */
  void abort();

  /**
   * Finishes the message in hand, returns its slices with their progress, and stops. May be called
   * from the handler.
   */
  @Override
  void close();
}
