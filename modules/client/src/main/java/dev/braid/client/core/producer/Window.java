package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;

/**
 * How many of a lane's sends may be in flight. It narrows while they queue on the way, so that a
 * backlog waits in the producers, where it delays nobody else, and not ahead of Raft's heartbeats.
 */
final class Window {
  private static final int WIDEST = 1024;

  /** Well short of an election's timeout, since a window that is doubling overshoots. */
  private static final long CROWDED_NANOS = 100 * Clock.MILLISECOND;

  /** One in this many of a backlog follows its probe. More would swamp a leader that is cold. */
  private static final int LEAP_SHARE = 64;

  /** Under a standing delay it widens by one send, and one in this many, in each round trip. */
  private static final int WIDENING_SHARE = 8;

  /** So many sends in one frame cost a node little more than one does. */
  private static final int FRAME_SENDS = 16;

  private int sends = WIDEST;
  private boolean isProbing;
  private boolean mayLeap = true;
  private long narrowedAt;
  private long resizedAt;

  /** The least delay since it last narrowed; 0 once an answer has been prompt. */
  private long standingNanos;

  int sends() {
    return sends;
  }

  /**
   * How many may be in flight once the next frame has left. A narrow window holds back frames, but
   * does not leave them empty: one send for each slow trip is less than even a quiet lane gets.
   */
  int sendsWithAFrame(int flying) {
    return flying < sends && !isProbing ? Math.max(sends, FRAME_SENDS) : sends;
  }

  boolean isNarrowed() {
    return sends < WIDEST;
  }

  /**
   * A backlog moves here from a sealed lane, where it had one such window for so many lanes. It
   * starts with half, since every producer's backlog comes at once, and the whole had been
   * queueing. No lanes are counted if all of it had yet to be numbered.
   */
  void inherit(Window sealed, int lanes) {
    if (sealed.isNarrowed()) {
      sends = Math.min(sends, Math.max(1, sealed.sends / Math.max(1, lanes) / 2));
      mayLeap &= sealed.mayLeap;
    }
  }

  /** After trouble, a lane is probed with one send, and not flooded. */
  void restart() {
    sends = 1;
    isProbing = true;
  }

  /**
   * It doubles in each round trip that is prompt, and halves in each whose delay has grown. A delay
   * that stays as it is may be a slow node's or a long way's, which sending less would not help. So
   * a window that is full then widens slowly, until the delay grows again.
   *
   * <p>After an outage, round trips are slow and backlogs long, so from its first probe it leaps
   * instead. It never does after crowding, which a leap would renew.
   */
  void onSaved(long now, long sentAt, long queuedNanos, int flying, int waiting) {
    isProbing = false;
    if (sends == 1 && mayLeap) {
      mayLeap = false;
      sends = Math.max(2, Math.min(waiting / LEAP_SHARE, WIDEST / 2));
    } else if (queuedNanos < CROWDED_NANOS) {
      sends = Math.min(sends + 1, WIDEST);
      standingNanos = 0;
    } else if (sentAt >= narrowedAt && queuedNanos > standingNanos + CROWDED_NANOS / 2) {
      standingNanos = queuedNanos;
      sends = Math.max(1, Math.min(sends, flying) / 2);
      narrowedAt = now;
      resizedAt = now;
      mayLeap = false;
    } else {
      standingNanos = Math.min(standingNanos, queuedNanos);
      if (sentAt >= resizedAt && flying >= sends && waiting > 0) {
        sends = Math.min(sends + 1 + sends / WIDENING_SHARE, WIDEST);
        resizedAt = now;
      }
    }
  }
}
