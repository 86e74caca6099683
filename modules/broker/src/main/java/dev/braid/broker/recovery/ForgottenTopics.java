package dev.braid.broker.recovery;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The topics of a refused node that its cluster never knew, or knows in another role. Each is
 * copied into a successor: a new topic of its name, or of {@code NAME.ID} if one with other lanes
 * or another owner has that.
 */
final class ForgottenTopics {
  private final List<TopicInfo> topics;

  ForgottenTopics(ClusterMetadata own, ClusterMetadata cluster) {
    topics =
        own.topics().stream()
            .filter(it -> it.partitioning().isEmpty()) // Its source has its messages.
            .filter(
                it ->
                    it.id() > cluster.lastId()
                        || (hasAnotherRoleIn(cluster, it) && !cluster.hasPassed(own.point()))
                        || own.lastChanges()
                            .creationOf(it.id())
                            .map(at -> !cluster.knows(at))
                            .orElseGet(() -> neverNumberedItsLanes(cluster, own, it.id())))
            .toList();
  }

  /** Producers wrote to it here, and only one history has since opened it or fenced it. */
  private static boolean hasAnotherRoleIn(ClusterMetadata cluster, TopicInfo own) {
    return !isCopy(own)
        && cluster
            .topic(own.id())
            .filter(it -> !it.name().equals(own.name()) && isNamedFor(it, own.ownName()))
            .isPresent();
  }

  private static boolean isCopy(TopicInfo topic) {
    return topic.role() == TopicRole.STANDBY || topic.isBeingRestored();
  }

  private static boolean isNamedFor(TopicInfo topic, String name) {
    return topic.ownName().equals(name) || topic.name().equals(name + TopicInfo.RESTORING);
  }

  /**
   * In one history, the numbers of starting lanes rise with their topics' IDs. Unlike those, none
   * is left out after a restart.
   */
  private static boolean neverNumberedItsLanes(
      ClusterMetadata cluster, ClusterMetadata own, int topic) {
    long next =
        startingLanes(cluster)
            .filter(it -> it.topic() > topic)
            .mapToLong(it -> Ids.numberOf(it.id()))
            .min()
            .orElse(cluster.lastLaneNumber() + 1);
    return !cluster.lastChanges().hasRecovered()
        && cluster.topic(topic).isEmpty()
        && startingLanes(own).anyMatch(it -> it.topic() == topic && Ids.numberOf(it.id()) >= next);
  }

  private static Stream<LaneInfo> startingLanes(ClusterMetadata directory) {
    return directory.lineage().lanes().stream().filter(it -> it.parents().isEmpty());
  }

  boolean isEmpty() {
    return topics.isEmpty();
  }

  boolean contains(int id) {
    return topics.stream().anyMatch(it -> it.id() == id);
  }

  Optional<Integer> successorOf(int id, ClusterMetadata cluster) {
    return topics.stream()
        .filter(it -> it.id() == id)
        .flatMap(
            lost ->
                namesFor(lost, cluster)
                    .flatMap(name -> cluster.topic(name).stream())
                    .filter(
                        it ->
                            it.startingLanes() == lost.startingLanes()
                                && it.owner().equals(lost.owner())))
        .map(TopicInfo::id)
        .findFirst();
  }

  /** The successors that the cluster has yet to create. */
  List<TopicInfo> missingFrom(ClusterMetadata cluster) {
    return topics.stream()
        .filter(it -> successorOf(it.id(), cluster).isEmpty())
        .flatMap(
            it ->
                namesFor(it, cluster)
                    .filter(name -> cluster.topic(name).isEmpty())
                    .limit(1)
                    .map(it::withName))
        .toList();
  }

  /** No mirror or restore may take a successor for its own, or find its name taken by one. */
  private static Stream<String> namesFor(TopicInfo lost, ClusterMetadata cluster) {
    String beside = lost.name() + "." + lost.id();
    boolean isOrdinary =
        lost.role() == TopicRole.PRIMARY
            && !lost.isBeingRestored()
            && cluster.topics().stream()
                .noneMatch(it -> isNamedFor(it, lost.name()) && !it.name().equals(lost.name()));
    return isOrdinary ? Stream.of(lost.name(), beside) : Stream.of(beside);
  }
}
