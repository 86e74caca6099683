package dev.braid.broker.cluster;

import dev.braid.api.TopicSettings;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;

/**
 * One change to the metadata. The controller decides and commits it; every node then applies it.
 */
public sealed interface MetadataChange {
  /** Logs wait until {@code nodes} have joined, so that they are placed evenly. */
  @Tag(1)
  record Founded(long clusterId, int replicas, int nodes) implements MetadataChange {}

  /**
   * Every node knows this format version, so its features may be used. The format is never lowered.
   */
  @Tag(40)
  record FormatRaised(int format) implements MetadataChange {}

  @Tag(2)
  record NodeChanged(NodeStatus node) implements MetadataChange {}

  @Tag(3)
  record NodeRemoved(int node) implements MetadataChange {}

  /** From now on, only the disk with this incarnation may act as the node: see {@link Fence}. */
  @Tag(21)
  record NodeAdmitted(int node, long incarnation) implements MetadataChange {}

  /** Creates a log, or changes where it should be. */
  @Tag(4)
  record LogPlaced(int log, List<ReplicaId> wanted) implements MetadataChange {}

  /** A leader's report of its log, whose members last changed at {@code membersIndex}. */
  @Tag(5)
  record LogLed(int log, int leader, int term, long membersIndex, List<ReplicaId> voters)
      implements MetadataChange {}

  @Tag(6)
  record TopicCreated(TopicInfo topic, StartingLanes lanes) implements MetadataChange {}

  @Tag(50)
  record TopicAltered(TopicInfo topic) implements MetadataChange {}

  @Tag(7)
  record TopicDeleted(int topic) implements MetadataChange {}

  @Tag(8)
  record GroupCreated(GroupInfo group) implements MetadataChange {}

  @Tag(9)
  record GroupDeleted(int group) implements MetadataChange {}

  /** Replaces a group with one of the same ID. */
  @Tag(30)
  record GroupAltered(GroupInfo group) implements MetadataChange {}

  @Tag(10)
  record LanesSealed(Seal seal) implements MetadataChange {}

  @Tag(11)
  record LaneRetired(long lane) implements MetadataChange {}

  /** No worker of a deleted group can hold a lease any longer. */
  @Tag(12)
  record LeasesEnded(ClusterMetadata.Departure departure) implements MetadataChange {}

  /**
   * A leader's report that a group holds messages that have expired under these settings, and are
   * older than this limit.
   */
  @Tag(24)
  record GroupOvertaken(int group, long maxLagMillis, TopicSettings settings)
      implements MetadataChange {}

  /** Every log that has a lane of the topic has adopted the change. */
  @Tag(20)
  record Confirmed(ClusterMetadata.Unconfirmed change) implements MetadataChange {}
}
