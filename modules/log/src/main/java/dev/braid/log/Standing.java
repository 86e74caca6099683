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

  /** How well its node reaches the others. */
  public enum Reach {
    CLEAR,
    /** It is given the lead only by a leader that must go, and has no better choice. */
    DOUBTFUL,
    /** It also gives the lead to any replica in good standing. */
    POOR
  }

  public boolean fit() {
    return willing && hasRoom;
  }
}
