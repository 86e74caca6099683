package dev.braid.gateway.kafka;

import dev.braid.protocol.port.Loop;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Joins the steps of a request, all on one thread. */
final class Steps {
  private Steps() {}

  static CompletableFuture<Void> done() {
    return CompletableFuture.completedFuture(null);
  }

  static <T> CompletableFuture<Void> inTurn(
      Collection<T> items, Function<T, CompletableFuture<Void>> step) {
    CompletableFuture<Void> all = done();
    for (T item : items) {
      all = all.thenCompose(_ -> step.apply(item));
    }
    return all;
  }

  static <T> CompletableFuture<Void> together(
      Collection<T> items, Function<T, CompletableFuture<Void>> step) {
    return CompletableFuture.allOf(items.stream().map(step).toArray(CompletableFuture<?>[]::new));
  }

  /** It never ends if the asker has closed by then. */
  static CompletableFuture<Void> pause(Asker asker, Loop loop, long nanos) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    loop.schedule(
        nanos,
        () -> {
          if (!asker.isClosed()) {
            end.complete(null);
          }
        });
    return end;
  }
}
