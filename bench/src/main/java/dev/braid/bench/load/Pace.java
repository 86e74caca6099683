package dev.braid.bench.load;

import dev.braid.bench.history.Time;

/**
 * Makes a handler take a set time for each message, on average, without burning it. No sleep is as
 * short as 20 µs, so cost builds up as a debt that is slept off in pieces, and oversleep is
 * credited.
 */
final class Pace {
  private static final long LEAST_SLEEP = 200_000;

  /** A thread that was kept off its core for longer than this does not get the time back. */
  private static final long MOST_CREDIT = 5 * Time.MILLISECOND;

  private final long cost;
  private long debt;

  Pace(double costMicros) {
    cost = Math.round(costMicros * 1_000);
  }

  /** Ends a handler call that began at this {@link System#nanoTime}. */
  void spend(long began) {
    debt += cost;
    if (debt >= LEAST_SLEEP) {
      Time.sleep(debt - (System.nanoTime() - began));
    }
    debt = Math.max(-MOST_CREDIT, debt - (System.nanoTime() - began));
  }
}
