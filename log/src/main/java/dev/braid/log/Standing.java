package dev.braid.log;

/**
 * How good a leader a replica would make.
 *
 * @param fit if not, it hands over the lead, and declines it
 */
public record Standing(boolean fit, Reach reach) {
  public static final Standing GOOD = new Standing(true, Reach.CLEAR);
  public static final Standing UNFIT = new Standing(false, Reach.CLEAR);

  /** How well its node reaches the others. */
  public enum Reach {
    CLEAR,
    /** It is given the lead only by a leader that must go, and has no better choice. */
    DOUBTFUL,
    /** It also gives the lead to any replica in good standing. */
    POOR
  }
}
