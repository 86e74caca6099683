package dev.braid.client;

import dev.braid.protocol.model.SubKey;
import java.util.HashMap;
import java.util.Map;

/**
 * The sub-keys of the sends that are waiting for room. Such a send has no ID yet, so it cannot fail
 * with the others of its sub-key, and must learn of their gap here. Guarded by the producer's lock.
 */
final class WaitingSends {
  private static final class Waiters {
    int threads;
    long gaps;
  }

  /** At most one entry for each of the application's threads. */
  private final Map<SubKey, Waiters> waiting = new HashMap<>();

  /** Runs a wait, which releases the lock, and says whether the sub-key got a gap meanwhile. */
  boolean hasGapDuring(SubKey subKey, Runnable wait) {
    Waiters waiters = waiting.computeIfAbsent(subKey, unused -> new Waiters());
    long before = waiters.gaps;
    waiters.threads++;
    try {
      wait.run();
      return waiters.gaps != before;
    } finally {
      if (--waiters.threads == 0) {
        waiting.remove(subKey);
      }
    }
  }

  void onGap(SubKey subKey) {
    Waiters waiters = waiting.get(subKey);
    if (waiters != null) {
      waiters.gaps++;
    }
  }
}
