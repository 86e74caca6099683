package dev.braid.broker.node;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The topics of a refused node that its cluster never knew. Each is copied into a successor: a new
 * topic of its name, or of {@code NAME.ID} if one with other lanes or another owner has that.
 */
final class ForgottenTopics {
  private final List<TopicInfo> topics;

  ForgottenTopics(ClusterMetadata own, ClusterMetadata cluster) {
    topics =
        own.topics().stream()
            .filter(it -> it.role() == TopicRole.PRIMARY && !it.isBeingRestored())
            .filter(
                it ->
                    it.id() > cluster.lastId()
                        || own.lastChanges()
                            .creationOf(it.id())
                            .map(at -> !cluster.knows(at))
                            .orElseGet(() -> neverNumberedItsLanes(cluster, own, it.id())))
            .toList();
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
                namesFor(lost)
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
                namesFor(it)
                    .filter(name -> cluster.topic(name).isEmpty())
                    .limit(1)
                    .map(it::withName))
        .toList();
  }

  private static Stream<String> namesFor(TopicInfo lost) {
    return Stream.of(lost.name(), lost.name() + "." + lost.id());
  }
}
