package dev.braid.broker.group;

import dev.braid.protocol.Limits;

/** Until when a slice's worker may be handling it, as its leader must assume. */
final class SliceLease {
  /** A longer gap between ticks means that this node has stalled, and has statuses yet to read. */
  private static final long STALL_NANOS = Limits.LEASE_NANOS / 4;

  /** Of the last status that was answered on the worker's present connection; or 0. */
  private long stamp;

  /** 0 if it has never been leased, or has been returned. */
  private long heldUntil;

  /** The time of the last {@link #watch}. Only that lets it run out. */
  private long watchedAt;

  /** If it is inherited, an earlier leader may have leased it just now. */
  SliceLease(boolean inherited, long now) {
    this.watchedAt = now;
    this.heldUntil = inherited ? now + Limits.LEASE_WAIT_NANOS : 0;
  }

  /** At each tick, with the worker if it may be in a call whatever its lease says; or null. */
  void watch(Member member, long now) {
    if (heldUntil != 0 && now - watchedAt > STALL_NANOS) {
      heldUntil = now + Limits.LEASE_WAIT_NANOS;
    } else if (heldUntil != 0 && member != null) {
      heldUntil = Math.max(heldUntil, member.heardAt() + Limits.LEASE_WAIT_NANOS);
    }
    watchedAt = now;
  }

  boolean hasEnded() {
    return watchedAt >= heldUntil;
  }

  /** Answers a status, if there is one and it is new. Returns its stamp if so, and otherwise 0. */
  long renew(Member.Heard heard) {
    if (heard == null || heard.status().stampNanos() <= stamp) {
      return 0;
    }
    stamp = heard.status().stampNanos();
    heldUntil = Math.max(heldUntil, heard.at() + Limits.LEASE_WAIT_NANOS);
    return stamp;
  }

  boolean isSent() {
    return stamp != 0;
  }

  void onNewConnection() {
    stamp = 0;
  }

  void onReturn() {
    heldUntil = 0;
  }
}
