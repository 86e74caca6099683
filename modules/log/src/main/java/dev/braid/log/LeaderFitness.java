package dev.braid.log;

/**
 * How good a leader a replica would make.
 *
 * @param willing if false, the replica transfers leadership away, and declines transfers to it
 * @param hasRoom if false, the replica transfers leadership away, and receives it only from a
 *     leader that is being replaced, or that lacks segments
 */
public record LeaderFitness(boolean willing, boolean hasRoom, Reach reach) {
  public static final LeaderFitness GOOD = new LeaderFitness(true, true, Reach.CLEAR);
  public static final LeaderFitness UNFIT = new LeaderFitness(false, true, Reach.CLEAR);

  /** The quality of the network between the replica's node and the other nodes. */
  public enum Reach {
    CLEAR,
    /**
     * The replica gets leadership only from a leader that must step down and has no better choice.
     */
    DOUBTFUL,
    /** As DOUBTFUL, and the replica also transfers leadership to any fully fit peer. */
    POOR
  }

  public boolean fit() {
    return willing && hasRoom;
  }
}
