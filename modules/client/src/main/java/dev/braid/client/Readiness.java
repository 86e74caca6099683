package dev.braid.client;

import dev.braid.client.core.producer.ProducerCore;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What {@link Producer#ready} returns. It changes only on the loop. */
final class Readiness {
  private static final long HANDSHAKES_NANOS = 10 * Loop.SECOND;
  private static final long HANDSHAKES_POLL_NANOS = 10 * Loop.MILLISECOND;

  private final Loop loop;
  private final ProducerCore core;
  private final long patienceNanos;
  private volatile CompletableFuture<Void> ready = new CompletableFuture<>();

  Readiness(Loop loop, ProducerCore core, long patienceNanos) {
    this.loop = loop;
    this.core = core;
    this.patienceNanos = patienceNanos;
  }

  CompletableFuture<Void> future() {
    return ready;
  }

  void onStarted(Optional<Problem> problem) {
    if (problem.isPresent()) {
      fail(problem.get());
    } else if (ready.isDone()) {
      ready = CompletableFuture.completedFuture(null);
    } else {
      awaitHandshakes(loop.nanos() + Math.min(patienceNanos, HANDSHAKES_NANOS));
    }
  }

  void fail(Problem problem) {
    Callbacks.fail(ready, new BraidException(problem));
  }

  /** Sends that began among a process's thousands of handshakes would be late, and cause more. */
  private void awaitHandshakes(long until) {
    if (core.isShakingHands() && loop.nanos() < until) {
      loop.schedule(HANDSHAKES_POLL_NANOS, () -> awaitHandshakes(until));
    } else {
      Callbacks.complete(ready, null);
    }
  }
}
