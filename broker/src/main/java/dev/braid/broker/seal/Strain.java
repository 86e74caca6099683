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

  /** Of logs that were all full, the first to catch up is no quieter than the rest. */
  private static final int RESTING_BEATS = 20;

  /** A new leader clears what gathered while there was none, and moving lanes would not help. */
  private static final int CATCHING_UP_BEATS = 20;

  private long beats;
  private int lateBeats;
  private int restBeats;

  /**
   * A beat in which messages waited and none was saved may be a stall, so it cannot be the first.
   */
  void onBeat(long saves, long lateSaves, boolean waiting) {
    beats++;
    boolean late = saves == 0 ? waiting && lateBeats > 0 : 2 * lateSaves > saves;
    lateBeats = Math.clamp(lateBeats + (late ? 1 : -PROMPT_BEAT_WORTH), 0, STRAINED_BEATS);
    restBeats = isBehind() ? RESTING_BEATS : Math.max(0, restBeats - 1);
  }

  /** What it has shed needs time to leave. */
  void onRelieved() {
    lateBeats = BEHIND_BEATS;
  }

  /** Whether it has been behind lately, and should take on nothing more. */
  boolean isResting() {
    return restBeats > 0;
  }

  boolean isBehind() {
    return lateBeats >= BEHIND_BEATS;
  }

  /** Enough to shed lanes. */
  boolean isStrained() {
    return lateBeats == STRAINED_BEATS && beats > CATCHING_UP_BEATS;
  }
}
