package dev.braid.broker.group;

import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Request;

/** A worker, as one node knows it from its statuses. */
final class Member {
  /** A worker that holds nothing here reports once a second. */
  private static final long SILENT_NANOS = 1_500 * Clock.MILLISECOND;

  /** Work that a worker is given shows in its statuses within this time. */
  private static final long STATUS_LAG_NANOS = 400 * Clock.MILLISECOND;

  /** The load that an idle slice counts for, so that workers get equal numbers of them. */
  private static final double SLICE_LOAD = 0.02;

  private static final long MAX_COST_NANOS = 60 * Clock.SECOND;
  private static final double SATURATED = 0.97;

  /** A status, and when it came. */
  record Heard(Request.Status status, long at) {}

  private ReplyTarget connection;
  private Heard latest;
  private Heard earlier;
  private long unsaturatedAt;
  private boolean discarded;

  // Moves that its statuses may or may not show yet. Gains and losses are kept apart, so that each
  // can only make another move less likely.
  private double expectedGain;
  private double expectedLoss;
  private int gainedSlices;
  private int lostSlices;
  private long expectedAt;

  void onStatus(ReplyTarget from, Request.Status status, long now) {
    if (latest != null && status.stampNanos() < latest.status.stampNanos()) {
      return; // From a connection that the worker has since replaced.
    }
    connection = from;
    earlier = latest;
    latest = new Heard(status, now);
    unsaturatedAt = earlier == null || status.busy() < SATURATED ? now : unsaturatedAt;
    if (now - expectedAt > STATUS_LAG_NANOS) {
      expectedGain = 0;
      expectedLoss = 0;
      gainedSlices = 0;
      lostSlices = 0;
    }
  }

  /** Forgets a worker that has long been silent, and returns whether it did. */
  boolean discardIfSilent(long now) {
    discarded = now - latest.at > 2 * Limits.LEASE_NANOS;
    return discarded;
  }

  /** If so, any later status of the worker goes to a new instance. */
  boolean isDiscarded() {
    return discarded;
  }

  long id() {
    return status().worker();
  }

  ReplyTarget connection() {
    return connection;
  }

  Request.Status status() {
    return latest.status;
  }

  long heardAt() {
    return latest.at;
  }

  /** The last status heard no later than a time; or null. */
  Heard heardBy(long nanos) {
    if (latest.at <= nanos) {
      return latest;
    }
    return earlier != null && earlier.at <= nanos ? earlier : null;
  }

  boolean isLive(long now) {
    return status().taking() && isConnected(now);
  }

  /**
   * For how many of the group's workers it stands here; 0 if this node may give it no new slices.
   */
  double weight() {
    return status().weight();
  }

  boolean isConnected(long now) {
    return connection.isOpen() && now - latest.at < SILENT_NANOS;
  }

  /** Capped, so that no report can make a sum of work overflow. */
  long costNanos() {
    return Math.clamp(status().costNanos(), 0, MAX_COST_NANOS);
  }

  HandlerHealth health() {
    return status().health();
  }

  /** An upper estimate of its utilisation, by which it is given work. */
  double busy() {
    return Math.max(status().busy(), status().load()) + expectedGain;
  }

  /**
   * A lower estimate, by which it is relieved of work. Measured utilisation is too noisy for that,
   * unless it stays at its limit, as with a backlog or a call that hangs.
   */
  double load() {
    boolean saturated = latest.at - unsaturatedAt > STATUS_LAG_NANOS;
    return Math.max(saturated ? 1 : 0, status().load()) - expectedLoss;
  }

  /** Whether its last two statuses were both less busy than this. One may show only a late page. */
  boolean hasStayedBelow(double busy) {
    return earlier != null && Math.max(earlier.status.busy(), status().busy()) < busy;
  }

  int slicesAtMost() {
    return status().slices() + gainedSlices;
  }

  int slicesAtLeast() {
    return status().slices() - lostSlices;
  }

  /** The lower it is, the better the worker's claim to another slice. */
  double score() {
    return busy() + SLICE_LOAD * slicesAtMost();
  }

  /** Counts load and slices that it is about to gain, or lose, until its statuses show them. */
  void expect(double load, int slices, long now) {
    expectedGain += Math.max(0, load);
    expectedLoss -= Math.min(0, load);
    gainedSlices += Math.max(0, slices);
    lostSlices -= Math.min(0, slices);
    expectedAt = now;
  }
}
