package dev.braid.client.core;

import dev.braid.protocol.port.Clock;
import java.util.Arrays;

/**
 * How long a handler takes for a message, and how much of its time it is busy. Guarded by its
 * {@link Inbox}.
 */
final class Stopwatch {
  private static final long BATCH_NANOS = 10 * Clock.MILLISECOND;
  private static final int BATCH_MESSAGES = 2_000;
  private static final int BATCHES = 9;
  private static final int BATCHES_TO_TRUST = 3;

  private final long[] costs = new long[BATCHES];
  private long batches;
  private long batchNanos;
  private int batchMessages;
  private long busyNanos;

  void add(long nanos, int messages) {
    busyNanos += nanos;
    if (messages == 0) {
      return;
    }
    batchNanos += nanos;
    batchMessages += messages;
    if (batchNanos >= BATCH_NANOS || batchMessages >= BATCH_MESSAGES) {
      costs[(int) (batches++ % BATCHES)] = Math.max(1, batchNanos / batchMessages);
      batchNanos = 0;
      batchMessages = 0;
    }
  }

  /**
   * The median of recent batches, so that one hiccup does not look like a slow worker. 0 if not yet
   * known.
   */
  long costNanos() {
    if (batches < BATCHES_TO_TRUST) {
      return 0;
    }
    long[] sorted = Arrays.copyOf(costs, (int) Math.min(batches, BATCHES));
    Arrays.sort(sorted);
    return sorted[(sorted.length - 1) / 2];
  }

  long busyNanos() {
    return busyNanos;
  }
}
