package dev.braid.broker.load;

import dev.braid.protocol.port.Clock;
import java.util.Arrays;

/**
 * How long one topic's sends to one log are taking: the median that the leader measures, or that
 * producers or workers report, whichever is highest. Only clients see the queues in the network and
 * relays.
 *
 * <p>Overload is CoDel's test: the delay has stayed above a target for a whole interval. So the
 * burst after a stall, which drains by itself, is not overload.
 */
final class TopicDelay {
  /** With a queue, p99 is two or three times the median, and is promised to be under 50 ms. */
  static final int TARGET_MILLIS = 20;

  private static final long INTERVAL_NANOS = 400 * Clock.MILLISECOND;

  private final DelayHistogram measured = new DelayHistogram();
  private final DelayReports producers = new DelayReports();
  private final DelayReports workers = new DelayReports();
  private final int[] recentMillis = new int[(int) (INTERVAL_NANOS / LogDelay.PERIOD_NANOS)];
  private final LingerControl linger = new LingerControl();
  private final long laneMessagesPerSecond;
  private long periods;
  private int millis;
  private int queueingMillis;
  private long judgedAt;
  private long aboveSince = Long.MAX_VALUE;

  TopicDelay(long now, long laneMessagesPerSecond) {
    this.laneMessagesPerSecond = laneMessagesPerSecond;
    judgedAt = now;
  }

  void onSaved(long now, long measuredMillis, String principal, int reportedMillis) {
    measured.add(measuredMillis);
    producers.add(now, principal, reportedMillis);
  }

  void onWorkerReport(long now, String principal, int reportedMillis) {
    workers.add(now, principal, reportedMillis);
  }

  /** Ends a period, unless it has too few samples. Says whether it did. */
  boolean endPeriod(long now) {
    if (measured.total() < KeySample.SIGNIFICANT) {
      return false;
    }
    double perSecond = (double) measured.total() * Clock.SECOND / Math.max(1, now - judgedAt);
    linger.endPeriod(
        perSecond / laneMessagesPerSecond, producers.quantile(now, LingerControl.QUANTILE));
    int measuredMedian = measured.takeMedian();
    int reportedMedian = producers.takeMedian(now);
    millis = Math.max(measuredMedian, Math.max(reportedMedian, workers.takeMedian(now)));
    recentMillis[(int) (periods++ % recentMillis.length)] = millis;
    queueingMillis = Math.max(0, reportedMedian - measuredMedian);
    judgedAt = now;
    if (millis <= TARGET_MILLIS) {
      aboveSince = Long.MAX_VALUE;
    } else if (aboveSince == Long.MAX_VALUE) {
      aboveSince = now;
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

  int lingerMillis() {
    return linger.millis();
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
