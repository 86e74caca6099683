package dev.braid.broker.group;

import dev.braid.protocol.control.AimdWindow;
import dev.braid.protocol.port.Clock;

/**
 * How many reads of backlogs one log may have under way, which protects its disks; and how many
 * messages a second they may read, which protects CPU and network. As in LEDBAT, both grow until
 * the reads add a little to the delay of live traffic, and then halve.
 *
 * <p>It watches two delays: each commit's, which shows a busy disk at once, and the queueing that
 * producers report, which shows a shortage of CPU or network.
 */
final class ReadWindow {
  /** Two for each replica, so that none waits to be asked. */
  private static final int MOST_READS = 6;

  // In messages a second, as multiples of what one lane may take.
  private static final double LEAST_RATE = 0.25;
  private static final double MOST_RATE = 32;

  /** Each grows by a step in this time: several of the periods in which queueing is reported. */
  private static final double STEP_NANOS = 400 * Clock.MILLISECOND;

  // What reads may add to each delay, besides half of its base.
  private static final long COMMIT_TARGET_NANOS = 10 * Clock.MILLISECOND;
  private static final long QUEUEING_TARGET_NANOS = 2 * Clock.MILLISECOND;

  /** A base delay is a moving average of about this many samples. */
  private static final int BASE_SAMPLES = 24;

  private final Clock clock;
  private final long laneMessagesPerSecond;
  private final AimdWindow reads = new AimdWindow(1, MOST_READS);
  private final AimdWindow rate = new AimdWindow(LEAST_RATE, MOST_RATE);
  private final Signal commits = new Signal(COMMIT_TARGET_NANOS);
  private final Signal queueing = new Signal(QUEUEING_TARGET_NANOS);
  private long pausedUntil = Long.MIN_VALUE;
  private boolean limitsRate;
  private boolean paced;

  /**
   * The base is never measured while reads may be raising the delay, so it cannot creep up. A delay
   * that lasts with reads at their least has some other cause: they stay so while it is measured.
   */
  private final class Signal {
    final long targetNanos;
    long baseNanos;
    long samples;
    int leftToMeasure;
    boolean high;

    Signal(long targetNanos) {
      this.targetNanos = targetNanos;
    }

    boolean allowsGrowth() {
      return !high && leftToMeasure == 0;
    }

    boolean add(long nanos, boolean reading) {
      if (high && leftToMeasure == 0 && reads.isAtMin() && rate.isAtMin()) {
        samples = 0;
        leftToMeasure = BASE_SAMPLES;
      }
      if (!reading || leftToMeasure > 0 || samples == 0 || nanos < baseNanos / 2) {
        leftToMeasure = Math.max(0, leftToMeasure - 1);
        baseNanos += (nanos - baseNanos) / Math.min(++samples, BASE_SAMPLES);
      }
      boolean wasHigh = high;
      high = reading && nanos > baseNanos + baseNanos / 2 + targetNanos;
      if (high && wasHigh) { // A stall, however long, is one sample.
        reads.decrease();
        rate.decrease();
      }
      return high && wasHigh;
    }
  }

  ReadWindow(Clock clock, long laneMessagesPerSecond) {
    this.clock = clock;
    this.laneMessagesPerSecond = laneMessagesPerSecond;
  }

  /**
   * Reading begins. Its rate is limited only if there is live delivery for it to delay: otherwise
   * the group's own workers limit it, and nobody else needs what they would have used.
   */
  void restart(boolean besideLiveDelivery) {
    limitsRate = besideLiveDelivery;
    reads.resize(1);
    rate.resize(besideLiveDelivery ? LEAST_RATE : MOST_RATE);
  }

  long pausedUntil() {
    return pausedUntil;
  }

  int size() {
    return clock.nanos() < pausedUntil ? 0 : (int) reads.size();
  }

  /** The rate grows only while it is the limit, so that halving it has an effect. */
  void onReadingFor(long nanos) {
    if (commits.allowsGrowth() && queueing.allowsGrowth()) {
      reads.increase(nanos / STEP_NANOS);
      rate.increase(paced || !limitsRate ? nanos / STEP_NANOS : 0);
    }
  }

  /** Returns whether it yielded. */
  boolean onCommit(long nanos, boolean reading) {
    return commits.add(nanos, reading);
  }

  /** Returns whether it yielded. */
  boolean onQueueing(int millis, boolean reading) {
    return queueing.add(millis * Clock.MILLISECOND, reading);
  }

  /** A read of so many messages begins. Returns how long the next must wait. */
  long onRead(long messages) {
    if (!limitsRate) {
      return 0;
    }
    long now = clock.nanos();
    // The rate adapts only between reads, so no read may silence the log for more than a step.
    long nanos =
        (long)
            Math.min(STEP_NANOS, messages * Clock.SECOND / (rate.size() * laneMessagesPerSecond));
    paced = now - nanos < pausedUntil;
    // Timers are late, so a read's wait may begin where the last one's ended.
    pausedUntil = (paced ? pausedUntil : now) + nanos;
    return pausedUntil - now;
  }
}
