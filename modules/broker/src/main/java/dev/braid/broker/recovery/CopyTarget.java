package dev.braid.broker.recovery;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.LaneInfo;
import java.util.Optional;

/** The cluster that is to get the messages of a {@link HistoryCopier}. */
interface CopyTarget {
  ClusterMetadata directory();

  boolean hasTopic(int id);

  /** Its ID of the topic that takes the messages of one that it never knew, if there is one. */
  default Optional<Integer> successorOf(int topic) {
    return Optional.empty();
  }

  default LaneInfo asListed(LaneInfo lane) {
    int topic = successorOf(lane.topic()).orElse(lane.topic());
    return new LaneInfo(
        lane.id(), topic, lane.range(), lane.epoch(), lane.parents(), lane.origin());
  }

  /**
   * Whether it has taken back the directory of the folder's history. If not, a topic or a lane that
   * it lacks need not have been deleted.
   */
  boolean isMerged();

  /** If so, last entries of that folder that differ may be ones that never committed. */
  boolean mayOnlyBeAheadOf(ReplicaFolders.Name folder);

  void send(PeerMessage.ToLeader question);
}
