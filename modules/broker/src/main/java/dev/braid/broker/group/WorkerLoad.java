package dev.braid.broker.group;

import dev.braid.protocol.port.Clock;

/**
 * How full a worker is for one kind of {@link Traffic}, by its statuses and what it is promised.
 */
final class WorkerLoad {
  /** Work that it is given shows in its statuses within this time. */
  private static final long PROMISE_NANOS = 400 * Clock.MILLISECOND;

  /** What an idle slice counts for, so that workers get equal numbers of them. */
  private static final double SLICE_LOAD = 0.02;

  private static final double SATURATED = 0.97;

  private boolean isHeard;
  private double busy;
  private double load;
  private int slices;
  private long unsaturatedAt;
  private boolean isSaturated;

  // Kept apart, since a status may already show them: each may only make a move less likely.
  private double promisedGain;
  private double promisedLoss;
  private int promisedSlices;
  private long promisedAt;

  void hear(double nowBusy, double nowLoad, int nowSlices, long now) {
    unsaturatedAt = !isHeard || nowBusy < SATURATED ? now : unsaturatedAt;
    isSaturated = now - unsaturatedAt > PROMISE_NANOS;
    isHeard = true;
    busy = nowBusy;
    load = nowLoad;
    slices = nowSlices;
    if (now - promisedAt > PROMISE_NANOS) {
      promisedGain = 0;
      promisedLoss = 0;
      promisedSlices = 0;
    }
  }

  /** How full it may be, going by the higher of its two figures. It has room only below this. */
  double busy() {
    return reportedBusy() + promisedGain;
  }

  /** The same, without what it is about to gain. A split plans for several times its load. */
  double reportedBusy() {
    return Math.max(busy, load);
  }

  /**
   * How full it surely is. Utilisation is too noisy to move slices by, unless it stays at its
   * limit, as with a backlog or a call that hangs.
   */
  double load() {
    return Math.max(isSaturated ? 1 : 0, load) - promisedLoss;
  }

  int slices() {
    return slices + promisedSlices;
  }

  double burden() {
    return busy() + SLICE_LOAD * slices();
  }

  void promise(double moreLoad, int moreSlices, long now) {
    promisedGain += Math.max(0, moreLoad);
    promisedLoss -= Math.min(0, moreLoad);
    promisedSlices += moreSlices;
    promisedAt = now;
  }
}
