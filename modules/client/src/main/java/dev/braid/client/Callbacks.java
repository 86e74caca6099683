package dev.braid.client;

import dev.braid.net.ClientThreads;
import java.util.concurrent.CompletableFuture;

/**
 * Completes futures. An interrupt that a callback leaves on a client's thread does not reach the
 * next future's.
 */
final class Callbacks {
  private Callbacks() {}

  static <T> boolean complete(CompletableFuture<T> future, T value) {
    boolean wasPending = future.complete(value);
    dropInterrupt();
    return wasPending;
  }

  static void fail(CompletableFuture<?> future, Throwable failure) {
    future.completeExceptionally(failure);
    dropInterrupt();
  }

  static void dropInterrupt() {
    if (Thread.currentThread().isInterrupted() && ClientThreads.isCurrentThread()) {
      Thread.interrupted();
    }
  }
}
