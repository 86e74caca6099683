package dev.braid.protocol.model;

/**
 * What makes a topic the partitioned copy of another. Each of its lanes is a partition, is never
 * sealed, and has the range of every position. See journal/partitions.md.
 *
 * @param source the ID of the topic that it copies
 * @param begun whether its logs have been told what had expired before it was made
 * @param cluster the cluster's ID when it was made. A restore changes that
 */
public record Partitioning(int source, Partitioner by, boolean begun, long cluster) {
  public static final int FORMAT = 6;
  public static final int MOST_PARTITIONS = 1_024;

  /** Follows the source's name in the copy's. */
  public static final String SUFFIX = ".partitions";

  /** The source's group of copiers. Only the controller can give a group such a name. */
  public static final String COPIERS = ".partitions";

  public static final String TAKES_NO_SENDS = "the topic is a partitioned copy: send to its source";

  /** Throws {@link IllegalArgumentException} for the copiers' group: the copy would have a gap. */
  public static void requireOpenToWorkers(String group) {
    if (group.equals(COPIERS)) {
      throw new IllegalArgumentException(
          "group " + COPIERS + " is only for the copiers of a partitioned copy: choose another");
    }
  }

  /** Which partition one of a copy's lanes is. */
  public static int indexOf(LaneInfo lane, int partitions) {
    return Range.startingLaneAt(lane.place().start(), partitions);
  }
}
