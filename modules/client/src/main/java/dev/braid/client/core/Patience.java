package dev.braid.client.core;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.function.BooleanSupplier;

/**
 * Waits for an answer in steps, each of which takes a turn of the loop. A starved client's turns
 * last seconds, and an answer takes several. With one timer it would blame its nodes, and spend
 * what CPU it has on dialling them again.
 */
public final class Patience {
  private static final long STEP_NANOS = Clock.SECOND;

  private Patience() {}

  /** Runs the task once that time has passed, unless it has been answered by then. */
  public static void await(Loop loop, long nanos, BooleanSupplier isAnswered, Runnable task) {
    loop.schedule(
        Math.min(nanos, STEP_NANOS),
        () -> {
          if (isAnswered.getAsBoolean()) {
            return;
          } else if (nanos > STEP_NANOS) {
            await(loop, nanos - STEP_NANOS, isAnswered, task);
          } else {
            task.run();
          }
        });
  }
}
