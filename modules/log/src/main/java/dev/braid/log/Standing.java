package dev.braid.log;

/**
 * How good a leader a replica would make.
 *
 * @param willing if not, it hands over the lead, and declines it
 * @param hasRoom if not, it hands over the lead, and gets it only from a leader that is being
 *     replaced, or is neither willing nor has room
 */
public record Standing(boolean willing, boolean hasRoom, Reach reach) {
  public static final Standing GOOD = new Standing(true, true, Reach.CLEAR);
  public static final Standing UNFIT = new Standing(false, true, Reach.CLEAR);

  /** How promptly its node answers, beside the others. The best comes first. */
  public enum Reach {
    CLEAR,
    /**
     * It gave way lately. It is given the lead only by a leader that is poor or full, or must go.
     */
    ON_PROBATION,
    /** It is given the lead only by a leader that must go, and has no better choice. */
    DOUBTFUL,
    /** It is far slower than most under the same load, and gives the lead to a clear replica. */
    SLOW,
    /** Its network is slow or lossy, so it gives the lead even to a replica on probation. */
    POOR;

    public boolean givesWay() {
      return this == SLOW || this == POOR;
    }

    /** Whether nothing seems wrong with it at present. */
    public boolean seemsWell() {
      return this == CLEAR || this == ON_PROBATION;
    }
  }

  public boolean fit() {
    return willing && hasRoom;
  }
}
