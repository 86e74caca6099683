package dev.braid.protocol.model;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Everything in the controller's directory, at one version.
 *
 * @param lanes open and sealed, until retention retires them
 * @param seals those that ended any of {@code lanes}, oldest first
 */
public record ClusterView(
    long clusterId,
    long version,
    List<NodeStatus> nodes,
    List<LogInfo> logs,
    List<TopicInfo> topics,
    List<GroupInfo> groups,
    List<LaneInfo> lanes,
    List<Seal> seals) {
  public Optional<TopicInfo> topic(String name) {
    return topics.stream().filter(topic -> topic.name().equals(name)).findFirst();
  }

  public Optional<LogInfo> log(int id) {
    return logs.stream().filter(log -> log.id() == id).findFirst();
  }

  /** The same, without the other topics and their groups, lanes and seals. */
  public ClusterView only(Predicate<TopicInfo> wanted) {
    List<TopicInfo> kept = topics.stream().filter(wanted).toList();
    Set<Integer> ids = kept.stream().map(TopicInfo::id).collect(Collectors.toSet());
    return new ClusterView(
        clusterId,
        version,
        nodes,
        logs,
        kept,
        groups.stream().filter(group -> ids.contains(group.topic())).toList(),
        lanes.stream().filter(lane -> ids.contains(lane.topic())).toList(),
        seals.stream()
            .filter(seal -> seal.children().stream().anyMatch(lane -> ids.contains(lane.topic())))
            .toList());
  }

  /** The lanes that own the topic's positions now, in range order; or its partitions. */
  public List<LaneInfo> openLanes(int topic) {
    Set<Long> sealed =
        seals.stream().flatMap(seal -> seal.parents().stream()).collect(Collectors.toSet());
    return lanes.stream()
        .filter(lane -> lane.topic() == topic && !sealed.contains(lane.id()))
        .sorted(Comparator.comparingLong(lane -> lane.place().start()))
        .toList();
  }
}
