package dev.braid.client;

import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The threads that wait for a producer's sends to be answered. Guarded by the producer's lock. */
final class Flushes {
  private final Waiters waiters;
  private final Loop loop;

  /** At most one entry for each of the application's threads. */
  private final Set<Waiters.Waiter> waiting = new LinkedHashSet<>();

  Flushes(Waiters waiters, Loop loop) {
    this.waiters = waiters;
    this.loop = loop;
  }

  /** Throws if it would have to wait, and this thread is interrupted or in a callback. */
  void await(BooleanSupplier condition) {
    Waiters.Waiter waiter = waiters.until(condition);
    waiting.add(waiter);
    try {
      if (!waiter.await(Long.MAX_VALUE)) {
        Waits.requireOff(loop, "flush() or close()");
        throw new BraidException(
            new Problem(Problem.Code.UNAVAILABLE, "interrupted before every send was answered"));
      }
    } finally {
      waiting.remove(waiter);
    }
  }

  void onAnswer() {
    if (!waiting.isEmpty()) {
      waiting.forEach(Waiters.Waiter::wakeIfDue);
    }
  }
}
