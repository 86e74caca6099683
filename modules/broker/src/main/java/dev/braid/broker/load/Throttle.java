package dev.braid.broker.load;

import dev.braid.broker.Tuning;
import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Lane;
import dev.braid.protocol.port.Clock;
import org.agrona.collections.Long2LongCounterMap;

/**
 * The rate at which each producer may send one topic's split keys to one log. There is no limit
 * until the log's sends are late. A limit above what a producer offers only makes it batch, which
 * is often enough. Under a lower one, the rest waits in the producer. See journal/pacing.md.
 */
public final class Throttle {
  private static final long PERIOD_NANOS = 50 * Clock.MILLISECOND;

  /** Of the median. It is below the target for shedding, since producers take time to slow. */
  private static final int TARGET_MILLIS = 12;

  /** A pause, such as a collection, makes only one period late. */
  private static final int LATE_PERIODS = 2;

  /** A first limit that is only to make producers batch is this many times their rate. */
  private static final double HEADROOM = 1.25;

  /** Sends that take this many times their commits are queueing in front of the leader. */
  private static final double QUEUED_COMMITS = 2.5;

  /** A slow commit fades by this in a period, since reports are up to a quarter of a second old. */
  private static final double FADING = 0.85;

  /** Split keys with under this share of one lane's limit are not what makes a log slow. */
  private static final double LEAST_LOAD = 1.0 / 8;

  /** Nor are they, if it is still slow once they have fallen to this share of their peak. */
  private static final double LEAST_OF_PEAK = 0.8;

  /**
   * No limit could halve what slower producers send. And an order's few events alone look like 3 a
   * second.
   */
  private static final double LEAST_PACED_RATE = 2 * AllowedRate.LOWEST;

  /** Above this a batch waits no longer than a send lingers anyway. */
  private static final double HARMLESS_LIMIT = 400;

  private static final long SMOOTHING_NANOS = 8 * PERIOD_NANOS;
  private static final long MEMORY_NANOS = 30 * Clock.SECOND;

  private final Tuning tuning;
  private final Median measured = new Median();
  private final Median reported = new Median();
  private Period period;
  private int latePeriods;
  private int fullPeriods;

  private double recentCommitMillis;

  /** The delay that the log has without the split keys' load. */
  private double usualMillis;

  // The split keys' load, where 1 is a lane's limit: over some periods, and at its highest of late.
  private double load;
  private double peakLoad;

  /** Null while there is none. */
  private AllowedRate limit;

  /** When producers last had a backlog, or may have been given one. */
  private long behindAt;

  /** What the split keys have saved in one. */
  private static final class Period {
    final long began;
    final Long2LongCounterMap byProducer = new Long2LongCounterMap(0);
    long messages;
    long bytes;

    /** Those that came from a backlog. */
    long behind;

    /** The pairs of them that have one producer. */
    long pairs;

    Period(long began) {
      this.began = began;
    }

    /** What the mean message's producer sent. Counting pairs finds it even if most sent nothing. */
    double typicalMessages() {
      return 2.0 * pairs / Math.max(1, messages);
    }
  }

  public Throttle(Tuning tuning, long now) {
    this.tuning = tuning;
    this.period = new Period(now);
  }

  /** The time that each producer is to leave for each message of a split key; or 0. */
  public long gapMicros() {
    return limit == null ? 0 : (long) Math.ceil(1e6 / limit.perSecond());
  }

  /**
   * A report of 0 means that the producer has no recent measurement. Under a limit, a split key's
   * report is of its producer's backlog.
   */
  public void onSaved(Append append, Lane lane, long commitNanos, long now) {
    boolean isSplit = lane.info().range().isWithinOneKey();
    int bytes = append.recordBytes() / append.count();
    for (int i = 0; i < append.count(); i++) {
      onSaved(append.producer, bytes, append.delayMillis, isSplit, commitNanos, now);
    }
  }

  void onSaved(
      long producer, int bytes, int delayMillis, boolean isSplit, long commitNanos, long now) {
    if (now - period.began >= PERIOD_NANOS && measured.isKnown()) {
      endPeriod(now);
    }
    measured.add(commitNanos / Clock.MILLISECOND);
    if (delayMillis > 0 && !(isSplit && isLimiting())) {
      reported.add(delayMillis);
    }
    if (isSplit) {
      count(producer, bytes, delayMillis);
    }
  }

  private void count(long producer, int bytes, int delayMillis) {
    period.messages++;
    period.bytes += bytes;
    period.behind += delayMillis > 0 ? 1 : 0;
    if (latePeriods > 0 && !isLimiting()) {
      period.pairs += period.byProducer.getAndIncrement(producer);
    }
  }

  public boolean isLimiting() {
    return limit != null;
  }

  public boolean isUnused(long now) {
    return now - period.began > MEMORY_NANOS;
  }

  private void endPeriod(long now) {
    double seconds = (double) (now - period.began) / Clock.SECOND;
    double latest =
        Math.max(
            period.messages / seconds / tuning.laneMessagesPerSecond(),
            period.bytes / seconds / tuning.laneBytesPerSecond());
    load += (latest - load) * Math.min(1, (double) (now - period.began) / SMOOTHING_NANOS);
    peakLoad = Math.max(load, peakLoad * (1 - (double) (now - period.began) / MEMORY_NANOS));

    behindAt = isLimiting() && 4 * period.behind > period.messages ? now : behindAt;
    double queue = judge(measured.take(), reported.take());
    double typical = period.typicalMessages() / seconds;
    // After a stall, one period saves the sends of several.
    double sustained = latest > load ? typical * load / latest : typical;
    if (!isLimiting() && latePeriods >= LATE_PERIODS && sustained >= LEAST_PACED_RATE) {
      limit = new AllowedRate(fullPeriods >= LATE_PERIODS ? typical : HEADROOM * typical);
      behindAt = now;
    }
    if (isLimiting()) {
      adjust(now, queue);
    }
    period = new Period(now);
  }

  /**
   * Returns the queue for which the split keys are to blame. Above 1, the log is full. Slow commits
   * alone do not show that: a busy host or disk slows them at any rate.
   */
  private double judge(int commitMillis, int reportedMillis) {
    double target = Math.max(TARGET_MILLIS, 2 * usualMillis);
    int millis = Math.max(commitMillis, reportedMillis);
    recentCommitMillis = Math.max(commitMillis, FADING * recentCommitMillis);
    double queue = reportedMillis / Math.max(target, QUEUED_COMMITS * recentCommitMillis);
    boolean blameless = load < Math.max(LEAST_LOAD, isLimiting() ? LEAST_OF_PEAK * peakLoad : 0);
    latePeriods = millis > target && !blameless ? latePeriods + 1 : 0;
    fullPeriods = queue > 1 && !blameless ? fullPeriods + 1 : 0;
    if (blameless && isLimiting() && millis > target) {
      usualMillis += (target - usualMillis) / 4;
    } else if (millis < usualMillis || (blameless && !isLimiting())) {
      usualMillis += Math.signum(millis - usualMillis) * Math.max(usualMillis, 2) / 16;
    }
    return blameless ? 0 : queue;
  }

  /** A log that is late, but not full, makes producers batch, and leaves them no backlog. */
  private void adjust(long now, double queue) {
    if (fullPeriods >= LATE_PERIODS) {
      limit.onFull(now, queue, load);
      behindAt = now;
    } else if (latePeriods >= LATE_PERIODS && now - behindAt >= limit.effectNanos()) {
      limit.decrease(1);
      behindAt = now;
    } else if (now - behindAt > Clock.SECOND
        && (limit.perSecond() > HARMLESS_LIMIT || load < LEAST_LOAD)) {
      limit = null;
    } else if (fullPeriods == 0 && (latePeriods == 0 || behindAt == now)) {
      limit.increase(now, queue, load);
    }
  }
}
