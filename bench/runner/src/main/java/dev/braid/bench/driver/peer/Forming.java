package dev.braid.bench.driver.peer;

import dev.braid.bench.history.Time;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;

/** Waits for a peer's cluster, which fails requests until it has formed. */
public final class Forming {
  private static final long PATIENCE = 300 * Time.SECOND;

  private Forming() {}

  public static void await(BooleanSupplier condition) {
    CompletionException failure = null;
    for (long until = System.nanoTime() + PATIENCE;
        System.nanoTime() < until;
        Time.sleep(200 * Time.MILLISECOND)) {
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (CompletionException notYet) {
        failure = notYet;
      }
    }
    throw new IllegalStateException("the cluster did not form", failure);
  }
}
