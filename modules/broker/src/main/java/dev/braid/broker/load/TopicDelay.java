package dev.braid.broker.load;

import dev.braid.protocol.port.Clock;
import java.util.Arrays;

/**
 * How long one topic's sends to one log are taking: the median that the leader measures, or that
 * producers report, whichever is higher. Only producers see the queues in the network and relays.
 *
 * <p>Overload is CoDel's test: the delay has stayed above a target for a whole interval. So the
 * burst after a stall, which drains by itself, is not overload.
 */
public final class TopicDelay {
  /** With a queue, p99 is two or three times the median, and is promised to be under 50 ms. */
  public static final int TARGET_MILLIS = 20;

  /** Samples are clamped to this. */
  public static final int MAX_MILLIS = 255;

  private static final long INTERVAL_NANOS = 400 * Clock.MILLISECOND;

  private static final long NEVER = Long.MAX_VALUE;

  private final Median measured = new Median();
  private final Median reported = new Median();
  private final int[] recentMillis = new int[(int) (INTERVAL_NANOS / LogDelay.PERIOD_NANOS)];
  private long periods;
  private int millis;
  private int queueingMillis;
  private long judgedAt;
  private long aboveSince = NEVER;

  TopicDelay(long now) {
    judgedAt = now;
  }

  /** A report of 0 means that the producer has no recent measurement. */
  void add(long measuredMillis, int reportMillis, int sends) {
    measured.add(measuredMillis, sends);
    if (reportMillis > 0) {
      reported.add(reportMillis, sends);
    }
  }

  /** Ends a period, unless it has too few samples. Says whether it did. */
  boolean endPeriod(long now) {
    if (!measured.isKnown()) {
      return false;
    }
    int measuredMedian = measured.take();
    int reportedMedian = reported.take();
    millis = Math.max(measuredMedian, reportedMedian);
    recentMillis[(int) (periods++ % recentMillis.length)] = millis;
    queueingMillis = Math.max(0, reportedMedian - measuredMedian);
    judgedAt = now;
    if (millis <= TARGET_MILLIS) {
      aboveSince = NEVER;
    } else if (aboveSince == NEVER) {
      aboveSince = now;
    } else if (isOverloaded() && millis > LogDelay.BEHIND_MILLIS) {
      // Commits this slow leave periods unjudged, so any prompt one is from before the interval.
      Arrays.setAll(recentMillis, i -> recentMillis[i] > TARGET_MILLIS ? recentMillis[i] : millis);
    }
    return true;
  }

  int millis() {
    return millis;
  }

  /** The least of the last interval, which one slow fsync does not raise. */
  int standingMillis() {
    return Arrays.stream(recentMillis).min().orElseThrow();
  }

  /** The part that the leader cannot see: in the network, and waiting for CPU on either side. */
  int queueingMillis() {
    return queueingMillis;
  }

  long judgedAt() {
    return judgedAt;
  }

  boolean isOverloaded() {
    return aboveSince <= judgedAt - INTERVAL_NANOS;
  }

  /** What was shed needs time to leave, and its backlog to be refused. */
  void onShed(long now) {
    aboveSince = now + INTERVAL_NANOS;
  }
}
