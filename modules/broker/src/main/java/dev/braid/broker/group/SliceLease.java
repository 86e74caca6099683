package dev.braid.broker.group;

import dev.braid.protocol.Limits;

/**
 * The leader's side of one slice's lease: until when its worker may be handling the slice.
 *
 * <p>A lease answers only a status that arrived while this node was known to lead, and a new leader
 * waits out a whole lease. So a deposed leader cannot keep a second worker going. A worker that is
 * still heard from keeps the slice even after its lease has expired, since a call may be under way.
 */
final class SliceLease {
  /** A longer gap between checks means that this node stalled, and has statuses yet to read. */
  private static final long STALL_NANOS = Limits.LEASE_NANOS / 4;

  private static final long NOT_HELD = 0;

  private long heldUntil;

  /** The lease expires only in {@link #checkWorker}, which last ran at this time. */
  private long checkedAt;

  /** The worker's timestamp in the last lease sent on its present connection; or 0. */
  private long stamp;

  /** An earlier leader may have leased a slice that is {@code inherited}. */
  SliceLease(boolean inherited, long now) {
    this.heldUntil = inherited ? now + Limits.LEASE_WAIT_NANOS : NOT_HELD;
    this.checkedAt = now;
  }

  /** The member is null if this node has not heard from the worker lately. */
  void checkWorker(Member member, long now) {
    if (heldUntil != NOT_HELD && now - checkedAt > STALL_NANOS) {
      heldUntil = now + Limits.LEASE_WAIT_NANOS;
    } else if (heldUntil != NOT_HELD && member != null) {
      heldUntil = Math.max(heldUntil, member.heardAt() + Limits.LEASE_WAIT_NANOS);
    }
    checkedAt = now;
  }

  boolean hasExpired() {
    return checkedAt >= heldUntil;
  }

  /** Returns the timestamp that the worker must be sent, or 0 if it has had this one already. */
  long renew(Member.Heard heard) {
    if (heard == null || heard.status().stampNanos() <= stamp) {
      return 0;
    }
    stamp = heard.status().stampNanos();
    heldUntil = Math.max(heldUntil, heard.at() + Limits.LEASE_WAIT_NANOS);
    return stamp;
  }

  boolean wasSent() {
    return stamp != 0;
  }

  void onNewConnection() {
    stamp = 0;
  }

  void onReturned() {
    heldUntil = NOT_HELD;
  }
}
