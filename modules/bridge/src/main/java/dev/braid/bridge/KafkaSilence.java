package dev.braid.bridge;

import dev.braid.client.Worker;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Pauses a bridge's worker while Kafka answers nothing, so that its slices go to the other bridges.
 * Any thread may use it.
 */
final class KafkaSilence {
  /** It is asked each second. */
  private static final long LEAST_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long CHECK_MILLIS = 100;

  private final Set<CompletableFuture<Void>> calls = ConcurrentHashMap.newKeySet();
  private volatile long heardAt = System.nanoTime();
  private volatile long patienceNanos = LEAST_PATIENCE_NANOS;
  private volatile boolean isSilent;

  /** It fails in a silence, since a slice is returned only once its calls have ended. */
  CompletableFuture<Void> newCall() {
    CompletableFuture<Void> call = new CompletableFuture<>();
    calls.add(call);
    return call;
  }

  /**
   * @param failure null if Kafka has acknowledged the record
   */
  void onSent(CompletableFuture<Void> call, Exception failure) {
    calls.remove(call);
    if (failure == null) {
      heardAt = System.nanoTime();
      call.complete(null);
    } else {
      call.completeExceptionally(failure);
    }
  }

  /** A Kafka that is only slow must be given time to answer a send. */
  void onAnswer(long roundTripNanos) {
    patienceNanos = LEAST_PATIENCE_NANOS + 2 * roundTripNanos;
    heardAt = System.nanoTime();
  }

  /** Goes on until the worker stops. */
  void watch(Worker worker) {
    boolean wasSilent = isSilent;
    isSilent = System.nanoTime() - heardAt > patienceNanos;
    if (isSilent) {
      if (!wasSilent) {
        worker.pause();
      }
      var failure = new TimeoutException("Kafka does not answer this bridge");
      calls.forEach(call -> onSent(call, failure));
    } else if (wasSilent) {
      worker.resume();
    }
    if (!worker.isStopped()) {
      CompletableFuture.delayedExecutor(CHECK_MILLIS, TimeUnit.MILLISECONDS)
          .execute(() -> watch(worker));
    }
  }
}
