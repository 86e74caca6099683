package dev.braid.bench.load;

import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Workload;

/**
 * Makes a handler's calls take a set time, on average, without burning it. No sleep is as short as
 * 20 µs, so cost builds up as a debt that is slept off in pieces, and oversleep is credited.
 * Concurrent calls share no debt: each sleeps for its own cost.
 */
final class Pace {
  private static final long LEAST_SLEEP = 500_000;

  /** A thread that was kept off its core for longer than this does not get the time back. */
  private static final long MOST_CREDIT = 5 * Time.MILLISECOND;

  private final long perMessage;
  private final long perCall;
  private final boolean concurrent;
  private long debt;

  Pace(Workload.Handler handler) {
    perMessage = Math.round(handler.costMicros() * 1_000);
    perCall = Math.round(handler.callMillis() * Time.MILLISECOND);
    concurrent = handler.concurrency() > 1;
  }

  /** Ends a handler call that began at this {@link System#nanoTime}. */
  void spend(long began, int messages) {
    long cost = perCall + messages * perMessage;
    if (concurrent) {
      Time.sleep(cost - (System.nanoTime() - began));
      return;
    }
    debt += cost;
    if (debt >= LEAST_SLEEP) {
      Time.sleep(debt - (System.nanoTime() - began));
    }
    debt = Math.max(-MOST_CREDIT, debt - (System.nanoTime() - began));
  }
}
