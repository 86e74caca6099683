package dev.braid.client.core;

import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How long a handler takes for a message, and how much of its time it is busy. Guarded by its
 * {@link Inbox}.
 */
final class HandlerTimer {
  private static final long BATCH_NANOS = 10 * Clock.MILLISECOND;
  private static final int BATCH_MESSAGES = 2_000;
  private static final int BATCHES = 9;
  private static final int MESSAGES_TO_TRUST = 64;

  private record Batch(long costNanos, int messages) {}

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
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
      if (batches.size() == BATCHES) {
        batches.poll();
      }
      batches.add(latest());
      batchNanos = 0;
      batchMessages = 0;
    }
  }

  private Batch latest() {
    return new Batch(Math.max(1, batchNanos / Math.max(1, batchMessages)), batchMessages);
  }

  /**
   * That of the median recent message, by its batch, so that a few slow calls do not look like a
   * slow worker. 0 if not yet known.
   */
  long costNanos() {
    List<Batch> recent = new ArrayList<>(batches);
    recent.add(latest());
    recent.sort(Comparator.comparingLong(Batch::costNanos));
    int messages = recent.stream().mapToInt(Batch::messages).sum();
    if (messages < MESSAGES_TO_TRUST && batches.size() < BATCHES) {
      return 0;
    }
    int median = 0;
    for (int seen = recent.get(0).messages; 2 * seen < messages; ) {
      seen += recent.get(++median).messages;
    }
    return recent.get(median).costNanos;
  }

  long busyNanos() {
    return busyNanos;
  }
}
