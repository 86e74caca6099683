package dev.braid.broker.cluster;

import dev.braid.protocol.port.Clock;

/** Tells when a peer has been sent to for so long, unheard, that its connection may be lost. */
final class Silence {
  static final long NANOS = 2 * Clock.SECOND;

  /** A peer that is sent only reports has nothing to say, so its silence means little. */
  private static final long REPORTS_NANOS = 20 * Clock.SECOND;

  private long askedAt;
  private long aliveAt;
  private long unansweredSince;
  private boolean pausedUnanswered;

  /** Notes a frame that is about to be sent, and says whether to dial afresh first. */
  boolean isTooLong(long now, boolean mayBeAnswered) {
    if (!mayBeAnswered) {
      return now - aliveAt > REPORTS_NANOS;
    }
    // The last frame before a pause may have needed no answer. That excuses one pause, or a
    // sender that retries slowly would never find that the connection is dead.
    if (unansweredSince == 0 || (now - askedAt > NANOS && !pausedUnanswered)) {
      pausedUnanswered = unansweredSince != 0;
      unansweredSince = now;
    }
    askedAt = now;
    return now - unansweredSince > NANOS;
  }

  /** When the peer was last dialled or heard. */
  long aliveAt() {
    return aliveAt;
  }

  void onDialled(long now) {
    aliveAt = now;
    unansweredSince = now;
    pausedUnanswered = false;
  }

  void onHeard(long now) {
    aliveAt = now;
    unansweredSince = 0;
  }
}
