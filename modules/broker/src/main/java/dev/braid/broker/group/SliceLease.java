package dev.braid.broker.group;

import dev.braid.protocol.Limits;

/**
 * Until when a slice's worker may be handling it, as its leader must assume. Its end is by {@link
 * Lateness#listenedNanos}, which never runs faster than the node's clock.
 */
final class SliceLease {
  /** A longer gap between ticks means that this node has stalled, and has statuses yet to read. */
  private static final long STALL_NANOS = Limits.LEASE_NANOS / 4;

  private final Lateness lateness;

  /** Of the last status that was answered on the worker's present connection; or 0. */
  private long stamp;

  /** 0 if it has never been leased, or has been returned. */
  private long heldUntil;

  /** The offset after all that its worker has been sent, as that numbers them. */
  private long sentBelow;

  /** The time of the last {@link #watch}. Only that lets it run out. */
  private long watchedAt;

  /** The same, by the node's clock. */
  private long tickedAt;

  /** If it is inherited, an earlier leader may have leased it just now. */
  SliceLease(Lateness lateness, boolean inherited, long now) {
    this.lateness = lateness;
    this.tickedAt = now;
    this.watchedAt = lateness.listenedNanos();
    this.heldUntil = inherited ? watchedAt + Limits.LEASE_WAIT_NANOS : 0;
  }

  /** At each tick, with the worker if it may be in a call whatever its lease says; or null. */
  void watch(Member member, long now) {
    watchedAt = lateness.listenedNanos();
    if (heldUntil != 0 && now - tickedAt > STALL_NANOS) {
      holdFrom(watchedAt);
    } else if (heldUntil != 0 && member != null) {
      holdFrom(watchedAt - member.silentNanos());
    }
    tickedAt = now;
  }

  private void holdFrom(long heardAt) {
    heldUntil = Math.max(heldUntil, heardAt + Limits.LEASE_WAIT_NANOS);
  }

  boolean hasEnded() {
    return watchedAt >= heldUntil;
  }

  /** Answers the last status that came by a time. Returns its stamp if that is new, or else 0. */
  long renew(Member member, long confirmedAt) {
    Member.Heard heard = member.heardBy(confirmedAt);
    if (heard == null || heard.status().stampNanos() <= stamp) {
      return 0;
    }
    stamp = heard.status().stampNanos();
    holdFrom(lateness.listenedNanos() - member.silentNanos());
    return stamp;
  }

  boolean isSent() {
    return stamp != 0;
  }

  void onSent(long to) {
    sentBelow = Math.max(sentBelow, to);
  }

  /** Once it has ended: the offset below which its worker had messages, if that fell silent. */
  long lostBelow() {
    return heldUntil == 0 ? 0 : sentBelow;
  }

  void onNewConnection() {
    stamp = 0;
  }

  void onReturn() {
    heldUntil = 0;
  }
}
