package dev.braid.broker.seal;

/**
 * Whether a log is keeping up, judged at each beat by how many of its saves were late. Nobody knows
 * what a broker can take until it is given more, whatever the limits say.
 */
final class Strain {
  static final int BEAT_STEPS = 25;

  /** The burst that follows a stall or an election is over in fewer late beats than this. */
  private static final int STRAINED_BEATS = 4;

  private static final int BEHIND_BEATS = 2;

  /** Producers that back off make lulls, so a prompt beat does not undo all the late ones. */
  private static final int PROMPT_BEAT_WORTH = 2;

  private int lateBeats;

  /**
   * A beat in which messages waited and none was saved may be a stall, so it cannot be the first.
   */
  void onBeat(long saves, long lateSaves, boolean waiting) {
    boolean late = saves == 0 ? waiting && lateBeats > 0 : 2 * lateSaves > saves;
    lateBeats = Math.clamp(lateBeats + (late ? 1 : -PROMPT_BEAT_WORTH), 0, STRAINED_BEATS);
  }

  /** What it has shed needs time to leave. */
  void onRelieved() {
    lateBeats = BEHIND_BEATS;
  }

  /** Enough to take on nothing more. */
  boolean isBehind() {
    return lateBeats >= BEHIND_BEATS;
  }

  /** Enough to shed lanes. */
  boolean isStrained() {
    return lateBeats == STRAINED_BEATS;
  }
}
