package dev.braid.broker.health;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;

/**
 * Samples how often the node's loop is stopped, as by a quota on CPU or a crowded host. Each stop
 * may be too short to make an echo late, and the median send meets none.
 */
final class LateTimers {
  /** It does not divide the 100 ms of a quota, so the samples meet every part of that. */
  private static final long PERIOD_NANOS = 37 * Clock.MILLISECOND;

  private static final long LATE_NANOS = 10 * Clock.MILLISECOND;
  private static final int SMOOTHING_SAMPLES = 64;

  private final Loop loop;
  private long until;
  private boolean sampling;
  private boolean wasLate;
  private double share;

  LateTimers(Loop loop) {
    this.loop = loop;
  }

  void sampleUntil(long nanos) {
    until = nanos;
    if (!sampling) {
      sampleAgain();
    }
  }

  /**
   * Of the last few seconds' samples. A run of late ones, as in a loop that is full, counts as one.
   */
  int percent() {
    return (int) (100 * share);
  }

  private void sampleAgain() {
    sampling = loop.nanos() < until;
    if (sampling) {
      long nanos = loop.untilNext(PERIOD_NANOS);
      long dueAt = loop.nanos() + nanos;
      loop.schedule(nanos, () -> onSample(loop.nanos() - dueAt));
    } else {
      share = 0;
    }
  }

  private void onSample(long lateNanos) {
    boolean late = lateNanos > LATE_NANOS;
    share += ((late && !wasLate ? 1 : 0) - share) / SMOOTHING_SAMPLES;
    wasLate = late;
    sampleAgain();
  }
}
