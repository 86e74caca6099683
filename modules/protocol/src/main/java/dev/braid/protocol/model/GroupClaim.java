package dev.braid.protocol.model;

/**
 * One writing of a Kafka group's members into its partitions. A member's commit names the claim
 * that its coordinator last made, and is refused once there is another.
 *
 * @param coordinator a random number, which is new each time that a node takes the group on
 * @param serial it only rises in a partition
 */
public record GroupClaim(long coordinator, long serial) {
  /**
   * A coordinator may replace its own earlier claims, and those that it read as it took over. So
   * one that has been replaced can never write again.
   */
  public boolean mayReplace(GroupClaim old, long highestRead) {
    return serial > highestRead
        && old.serial <= (old.coordinator == coordinator ? serial : highestRead);
  }
}
