package dev.braid.protocol.model;

import java.util.Optional;

/**
 * Who reads one partition for a Kafka group. See journal/kafka-groups.md.
 *
 * @param retains whether the group holds retention here before it has committed here
 * @param member empty once the group has no members
 */
public record PartitionHolder(GroupClaim claim, boolean retains, Optional<Member> member) {
  /** Of all a member's texts together. */
  public static final int MOST_CHARACTERS = 1_024;

  /**
   * All that the next coordinator needs, to carry on without a rebalance.
   *
   * @param id empty if the group has members, but has given this partition to none
   * @param instance empty unless it is a static member
   * @param protocol the assignor that a classic group has agreed on
   * @param partitions how many, of all topics, this claim has written
   */
  public record Member(
      String principal,
      String id,
      String instance,
      String client,
      boolean classic,
      String protocol,
      int epoch,
      int sessionMillis,
      int rebalanceMillis,
      int partitions) {
    public int characters() {
      return principal.length()
          + id.length()
          + instance.length()
          + client.length()
          + protocol.length();
    }
  }
}
