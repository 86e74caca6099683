package dev.braid.broker.cluster;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.TopicInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A number of lanes, and of their cursors: a group has one in each lane of its topic. Both take
 * heap, so whatever adds either is held to one capacity.
 */
public record LaneCount(long lanes, long cursors) {
  public static final LaneCount NONE = new LaneCount(0, 0);

  /** What a node's default heap can hold: see docs/security.md. */
  public static final LaneCount LOG_CAPACITY = new LaneCount(8_000, 16_000);

  private static final int FULL_LOGS_PER_NODE = 3;

  /** Every node knows of every lane. */
  private static final int CLUSTER_LANES = 60_000;

  /** As measured on a leader. */
  private static final int LANE_BYTES = 3 << 10;

  private static final int CURSOR_BYTES = 3 << 9;

  /** Of the logs that have formed, as far as the nodes that are to stay can hold them. */
  public static LaneCount capacityOf(ClusterMetadata metadata) {
    return capacityWithout(metadata, Ids.NO_NODE);
  }

  /** The same, if that node were drained too. Logs outlast the nodes that they were created for. */
  public static LaneCount capacityWithout(ClusterMetadata metadata, int node) {
    long formed = metadata.logsOfLanes().stream().filter(log -> log.term() > 0).count();
    long logs = Math.min(formed, logsThatFit(metadata, node));
    return new LaneCount(
        Math.min(CLUSTER_LANES, logs * LOG_CAPACITY.lanes), logs * LOG_CAPACITY.cursors);
  }

  /** A zone holds one replica of a log at most, so the largest zones cannot relieve the others. */
  private static long logsThatFit(ClusterMetadata metadata, int without) {
    Map<String, List<NodeStatus>> byZone =
        metadata.nodes().stream()
            .filter(it -> !it.draining() && it.id() != without)
            .collect(Collectors.groupingBy(it -> it.info().zone()));
    List<Integer> sizes =
        byZone.values().stream()
            .filter(it -> !isLostZone(it, metadata))
            .map(List::size)
            .sorted(Comparator.reverseOrder())
            .toList();
    int copies = Math.max(1, metadata.founding().replicas());
    long nodes = sizes.stream().mapToLong(it -> it).sum();
    long logs = FULL_LOGS_PER_NODE * nodes / copies;
    for (int large = 1; large < copies && sizes.size() >= copies; large++) {
      nodes -= sizes.get(large - 1);
      logs = Math.min(logs, FULL_LOGS_PER_NODE * nodes / (copies - large));
    }
    return logs;
  }

  /** Its last node stays listed, and limits nothing. */
  private static boolean isLostZone(List<NodeStatus> zone, ClusterMetadata metadata) {
    NodeStatus last = zone.getFirst();
    return zone.size() == 1 && !last.up() && !metadata.hasReplicasOn(last.id());
  }

  /** All of the cluster's, sealed ones included. */
  public static LaneCount allIn(ClusterMetadata metadata) {
    return count(metadata, metadata.lineage()::count);
  }

  /** Those of one log. It reads every open lane. */
  public static LaneCount openIn(ClusterMetadata metadata, int log) {
    Map<Integer, Integer> byTopic = new HashMap<>();
    for (TopicInfo topic : metadata.topics()) {
      Stream<LaneInfo> open = metadata.lineage().openLanes(topic.id()).stream();
      byTopic.put(topic.id(), (int) open.filter(lane -> lane.log() == log).count());
    }
    return count(metadata, byTopic::get);
  }

  private static LaneCount count(ClusterMetadata metadata, IntUnaryOperator lanesOf) {
    return new LaneCount(
        metadata.topics().stream().mapToLong(topic -> lanesOf.applyAsInt(topic.id())).sum(),
        metadata.groups().stream().mapToLong(group -> lanesOf.applyAsInt(group.topic())).sum());
  }

  /** What one more group of the topic would add. */
  public static LaneCount ofGroupIn(ClusterMetadata metadata, int topic) {
    return new LaneCount(0, metadata.lineage().count(topic));
  }

  /** What so many more lanes would add, each with so many cursors. */
  public static LaneCount of(int lanes, int cursorsEach) {
    return new LaneCount(lanes, (long) lanes * cursorsEach);
  }

  public static LaneCount of(Collection<Lane> lanes) {
    return new LaneCount(lanes.size(), lanes.stream().mapToLong(it -> it.cursors().size()).sum());
  }

  /** About how much heap they take. */
  public long heapBytes() {
    return lanes * LANE_BYTES + cursors * CURSOR_BYTES;
  }

  public LaneCount plus(LaneCount other) {
    return new LaneCount(lanes + other.lanes, cursors + other.cursors);
  }

  public LaneCount minus(LaneCount other) {
    return new LaneCount(lanes - other.lanes, cursors - other.cursors);
  }

  /** A capacity and a quarter more, which no command can take: it is kept for hot keys. */
  public LaneCount withReserve() {
    return new LaneCount(lanes + lanes / 4, cursors + cursors / 4);
  }

  /** Of room that is left, and may be negative. To add none of a kind needs no room for it. */
  public boolean fits(LaneCount added) {
    return added.lanes <= Math.max(0, lanes) && added.cursors <= Math.max(0, cursors);
  }
}
