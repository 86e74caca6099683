package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;

/** How long a producer's answers usually take, and how long they take when nothing queues. */
final class RoundTrips {
  private static final long SLOWEST_TYPICAL_NANOS = 150 * Clock.MILLISECOND;

  /** A trip is prompt if it is less than this above the base. */
  private static final long PROMPT_NANOS = 35 * Clock.MILLISECOND;

  /** A queue stands if no trip has been prompt for this long, and this many have not been. */
  private static final long STANDING_NANOS = 200 * Clock.MILLISECOND;

  private static final int STANDING_TRIPS = 8;

  private static final long UNKNOWN = Long.MAX_VALUE / 2;

  /** The quickest trip of the last two spans, since the way may have grown longer. */
  private static final class Quickest {
    private final long spanNanos;
    private long inThisSpan = UNKNOWN;
    private long inLastSpan = UNKNOWN;
    private long spanBegan;

    Quickest(long spanNanos) {
      this.spanNanos = spanNanos;
    }

    void onTrip(long now, long nanos) {
      if (now - spanBegan >= spanNanos) {
        spanBegan = now;
        inLastSpan = inThisSpan;
        inThisSpan = nanos;
      }
      inThisSpan = Math.min(inThisSpan, nanos);
    }

    long nanos() {
      return Math.min(inThisSpan, inLastSpan);
    }
  }

  private final Quickest quickest = new Quickest(Clock.SECOND);

  /** It has a longer memory, so that a queue that grows slowly is noticed. */
  private final Quickest base = new Quickest(4 * Clock.SECOND);

  private long typical = 8 * Clock.MILLISECOND;
  private long lateTrips;
  private long leastNanosPerKilobyte = Clock.SECOND;
  private long lateSince;
  private long standingNanos;

  /** On a long way, answers that follow each other closely still take a whole trip to begin. */
  long typicalNanos() {
    return quickest.nanos() == UNKNOWN ? typical : Math.max(typical, quickest.nanos());
  }

  /** Steps towards the median, which one slow node does not move. */
  void onAnswer(long silenceNanos) {
    long step = Math.max(typical, Clock.MILLISECOND) / 8;
    typical = Math.min(typical + (silenceNanos > typical ? step : -step), SLOWEST_TYPICAL_NANOS);
  }

  /** Only of a send that went once, or the answer might be to an earlier attempt. */
  void onTrip(long now, long nanos) {
    quickest.onTrip(now, nanos);
    base.onTrip(now, nanos);
    lateSince = lateTrips == 0 ? now : lateSince;
    lateTrips = isPrompt(nanos) ? 0 : lateTrips + 1;
    standingNanos = lateTrips >= STANDING_TRIPS && now - lateSince >= STANDING_NANOS ? nanos : 0;
  }

  void onCarried(int bytes, long tripNanos) {
    leastNanosPerKilobyte = Math.min(leastNanosPerKilobyte, tripNanos * 1_000 / bytes);
  }

  /** How long so many bytes take, at the highest speed that the way has been seen to have. */
  long crossingNanos(int bytes) {
    return bytes * leastNanosPerKilobyte / 1_000;
  }

  boolean isPrompt(long tripNanos) {
    return tripNanos < base.nanos() + PROMPT_NANOS;
  }

  /** The last trip, while trips to every log are queueing; otherwise 0. */
  long standingNanos() {
    return standingNanos;
  }

  long queuedNanos(long tripNanos) {
    return tripNanos - quickest.nanos();
  }
}
