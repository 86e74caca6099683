package dev.braid.broker.cluster;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.model.TopicInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How much of the cluster's metadata each principal owns, and how much the nodes can hold. */
public final class Ownership {
  /** The resources that are counted here. */
  public static final List<Resource> RESOURCES =
      List.of(Resource.TOPICS, Resource.LANES, Resource.GROUPS, Resource.CURSORS);

  /** What a node's default heap can hold: see docs/security.md. Every node knows of every lane. */
  private static final int MAX_TOPICS = 1_000;

  private static final int MAX_GROUPS = 1_000;
  private static final int CLUSTER_LANES = 60_000;
  private static final int LANES_PER_LOG = 8_000;
  private static final int CURSORS_PER_LOG = 16_000;

  private Ownership() {}

  static long formedLogs(ClusterMetadata metadata) {
    return metadata.logsOfLanes().stream().filter(log -> log.term() > 0).count();
  }

  public static long capacity(ClusterMetadata metadata, Resource resource) {
    long logs = formedLogs(metadata);
    return switch (resource) {
      case TOPICS -> MAX_TOPICS;
      case LANES -> Math.min(CLUSTER_LANES, LANES_PER_LOG * logs);
      case GROUPS -> MAX_GROUPS;
      case CURSORS -> CURSORS_PER_LOG * logs;
      default -> throw new IllegalArgumentException(resource + " is not metadata");
    };
  }

  public static Map<String, Long> byOwner(ClusterMetadata metadata, Resource resource) {
    Map<String, Long> owned = new TreeMap<>();
    switch (resource) {
      case TOPICS -> metadata.topics().forEach(topic -> owned.merge(topic.owner(), 1L, Long::sum));
      case GROUPS -> metadata.groups().forEach(group -> owned.merge(group.owner(), 1L, Long::sum));
      case LANES -> {
        Map<Integer, Long> byTopic = new HashMap<>();
        for (LaneInfo lane : metadata.lineage().lanes()) {
          byTopic.merge(lane.topic(), 1L, Long::sum);
        }
        for (TopicInfo topic : metadata.topics()) {
          owned.merge(topic.owner(), byTopic.getOrDefault(topic.id(), 0L), Long::sum);
        }
      }
      case CURSORS -> {
        for (GroupInfo group : metadata.groups()) {
          long lanes = metadata.topic(group.topic()).map(TopicInfo::startingLanes).orElse(0);
          owned.merge(group.owner(), lanes, Long::sum);
        }
      }
      default -> throw new IllegalArgumentException(resource + " is not metadata");
    }
    return owned;
  }
}
