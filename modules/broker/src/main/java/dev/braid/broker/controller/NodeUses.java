package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LaneCount;
import dev.braid.broker.cluster.NodeUse;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.wire.Problem;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the controller has heard, in one term, of the nodes' disks and heaps. */
final class NodeUses {
  private final ClusterMetadata metadata;
  private final Map<Integer, NodeUse> byNode = new TreeMap<>();
  private final Map<Integer, Long> bytesByLog = new HashMap<>();

  NodeUses(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void hear(int node, NodeUse use) {
    byNode.put(node, use);
    use.logs().forEach(it -> bytesByLog.put(it.log(), it.storedBytes()));
  }

  boolean knowsEveryLog() {
    return metadata.logsOfLanes().stream().allMatch(log -> bytesByLog.containsKey(log.id()));
  }

  long storedBytes(LogInfo log) {
    return bytesByLog.getOrDefault(log.id(), 0L);
  }

  long freeDiskBytes(int node) {
    return byNode.containsKey(node) ? byNode.get(node).freeDiskBytes() : 0;
  }

  /** Refuses a new topic or group if some node's heap has no room for its part of the lanes. */
  Decisions.Decision permit(Decisions.Decision decision) {
    LaneCount added = LaneCount.NONE;
    for (Change change : decision.changes()) {
      switch (change) {
        case Change.TopicCreated it -> added = LaneCount.of(it.topic().startingLanes(), 0);
        case Change.GroupCreated it ->
            added = added.plus(LaneCount.ofGroupIn(metadata, it.group().topic()));
        case Change.GroupDeleted _ -> {
          return decision; // A seek adds nothing.
        }
        default -> {}
      }
    }
    return Optional.of(added)
        .filter(it -> it.heapBytes() > 0)
        .flatMap(this::nodeWithNoRoomFor)
        .map(
            node ->
                Decisions.Decision.refuse(
                    Problem.Code.INVALID,
                    "the heap of node "
                        + node
                        + " has no room for so many more lanes, beside its producers' deduplication"
                        + " state: use fewer, delete a topic or a group, raise that heap, or add"
                        + " nodes"))
        .orElse(decision);
  }

  /** Lanes are spread evenly over the logs. A command must leave the reserve for hot keys. */
  private Optional<Integer> nodeWithNoRoomFor(LaneCount added) {
    Collection<LogInfo> logs = metadata.logsOfLanes();
    long bytesEach = LaneCount.allIn(metadata).plus(added).withReserve().heapBytes() / logs.size();
    Map<Integer, Long> needed = new TreeMap<>();
    logs.forEach(log -> log.wanted().forEach(it -> needed.merge(it.node(), bytesEach, Long::sum)));
    return needed.keySet().stream()
        .filter(it -> byNode.containsKey(it) && needed.get(it) > byNode.get(it).laneHeapBytes())
        .findFirst();
  }
}
