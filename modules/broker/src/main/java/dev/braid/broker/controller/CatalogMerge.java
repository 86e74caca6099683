package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The topics and groups of both sides of a {@link Fork}. The merge deletes no message that the
 * controller's side may have acknowledged, and shortens no retention, since an operator may have
 * restored the cluster to undo just that.
 */
final class CatalogMerge {
  final Map<Integer, TopicInfo> topics = new TreeMap<>();
  final List<GroupInfo> groups = new ArrayList<>();
  final List<ClusterMetadata.Departure> departures;
  private final ClusterMetadata ours;
  private final ClusterMetadata theirs;
  private final Map<Integer, String> ourNames;

  /** Whether only their side has changed the catalog. */
  private final boolean theirsIsLater;

  private long version;

  CatalogMerge(Fork fork, LogReports reports) throws ConflictException {
    ours = fork.ofController();
    theirs = fork.ofNode();
    ourNames = namesIn(ours);
    theirsIsLater = theirs.knows(ours.catalogPoint());
    departures = new ArrayList<>(ours.departures());
    version = Math.max(ours.version(), theirs.version()) + 1;
    if (!isNews()) {
      ours.topics().forEach(topic -> topics.put(topic.id(), topic));
      groups.addAll(ours.groups());
    } else {
      requireOneMeaningForEachId();
      mergeTopics(reports);
      mergeGroups();
    }
  }

  boolean isNews() {
    return !ours.knows(theirs.catalogPoint());
  }

  boolean hasTheirIds() {
    return !ours.knows(theirs.lastChanges().idGiven());
  }

  /**
   * If so, the order of two IDs no longer shows whether a side has deleted a topic or group that it
   * lacks, or never knew of it. So it is kept.
   */
  boolean haveBothGivenIds() {
    return !theirs.knows(ours.lastChanges().idGiven())
        && !ours.hasPassed(theirs.lastChanges().idGiven());
  }

  private boolean isNewToThem(int id) {
    return id > theirs.lastId() || haveBothGivenIds();
  }

  private boolean isNewToUs(int id) {
    return id > ours.lastId() || (hasTheirIds() && haveBothGivenIds() && !ourNames.containsKey(id));
  }

  private static Map<Integer, String> namesIn(ClusterMetadata side) {
    Map<Integer, String> names = new HashMap<>();
    side.topics().forEach(it -> names.put(it.id(), it.ownName() + " of " + it.createdMillis()));
    side.groups().forEach(it -> names.put(it.id(), it.name() + " in " + it.topic()));
    return names;
  }

  private void requireOneMeaningForEachId() throws ConflictException {
    for (var their : namesIn(theirs).entrySet()) {
      if (!ourNames.getOrDefault(their.getKey(), their.getValue()).equals(their.getValue())) {
        throw new ConflictException("the IDs of its topics or groups have been given out again");
      }
    }
  }

  /** A topic whose name has been taken since comes back with its ID after that name. */
  private TopicInfo withFreeName(TopicInfo it) {
    return topics.values().stream().noneMatch(other -> other.name().equals(it.name()))
        ? it
        : it.withName(it.name() + "." + it.id());
  }

  /** It is above every version, generation and departure of either side. */
  long version() {
    return version;
  }

  private void mergeTopics(LogReports reports) throws ConflictException {
    for (TopicInfo topic : ours.topics()) {
      Optional<TopicInfo> other = theirs.topic(topic.id());
      if (other.isPresent() || isNewToThem(topic.id())) {
        topics.put(
            topic.id(),
            other
                .filter(it -> prevails(it.settings(), topic.settings()))
                .orElse(topic)
                .withName(
                    other.filter(it -> isLater(it.role(), topic.role())).orElse(topic).name()));
      } else if (ours.lineage().lanes().stream()
          .anyMatch(lane -> lane.topic() == topic.id() && reports.mayHaveServed(lane.log()))) {
        throw new ConflictException(
            "it has deleted topic "
                + topic.name()
                + ", which is in use again. Stop its producers, let its groups read what it has"
                + " taken since, and delete it once more; or if you meant a restore, empty the"
                + " node's folder",
            false);
      }
    }
    theirs.topics().stream()
        .filter(it -> isNewToUs(it.id()))
        .forEach(it -> topics.put(it.id(), withFreeName(it)));
  }

  /**
   * If both sides have made changes, a fence or a promotion stands: the other site relies on it.
   */
  private boolean isLater(TopicRole their, TopicRole our) {
    return theirsIsLater || their == TopicRole.FENCED || our == TopicRole.STANDBY;
  }

  private boolean prevails(TopicSettings their, TopicSettings our) {
    return !our.keepsMoreThan(their) && (theirsIsLater || their.keepsMoreThan(our));
  }

  private void mergeGroups() throws ConflictException {
    Map<Integer, GroupInfo> others = new HashMap<>();
    theirs.groups().forEach(group -> others.put(group.id(), group));
    theirs.departures().forEach(it -> depart(it.topic(), it.group()));
    for (GroupInfo group : ours.groups()) {
      if (others.containsKey(group.id())) {
        groups.add(merge(group, others.get(group.id())));
      } else if (isNewToThem(group.id())) {
        groups.add(group.neverLate());
      } else {
        depart(group.topic(), group.name());
      }
    }
    theirs.groups().stream()
        .filter(it -> isNewToUs(it.id()))
        .filter(
            it ->
                groups.stream()
                    .noneMatch(our -> our.topic() == it.topic() && our.name().equals(it.name())))
        .map(GroupInfo::neverLate)
        .forEach(groups::add);
    groups.removeIf(group -> !topics.containsKey(group.topic()));
    for (GroupInfo group : groups) {
      if (group.deadLetters().filter(it -> !topics.containsKey(it.topic())).isPresent()) {
        throw new ConflictException("the dead letters of group " + group.name() + " are deleted");
      }
    }
  }

  /** Neither a dead-letter topic nor an overtaking is ever taken back. */
  private GroupInfo merge(GroupInfo our, GroupInfo their) {
    GroupInfo later = theirsIsLater ? their : our;
    GroupInfo held =
        later.withHold(later.hold().maxLagMillis(), our.isOvertaken() || their.isOvertaken());
    return held.deadLetters().or(their::deadLetters).map(held::withDeadLetters).orElse(held);
  }

  /** Logs tell departures apart by their versions. */
  private void depart(int topic, String group) {
    departures.removeIf(it -> it.topic() == topic && it.group().equals(group));
    departures.add(new ClusterMetadata.Departure(topic, group, version++));
  }

  /** The logs of the controller's side have yet to adopt whatever keeps more. */
  List<ClusterMetadata.Unconfirmed> unconfirmed() {
    List<ClusterMetadata.Unconfirmed> all = new ArrayList<>();
    int retention = ClusterMetadata.Unconfirmed.RETENTION;
    for (TopicInfo topic : topics.values()) {
      if (ours.unconfirmed(topic.id(), retention).isPresent()
          || topic.settings().keepsMoreThan(ours.topic(topic.id()).orElse(topic).settings())) {
        all.add(new ClusterMetadata.Unconfirmed(topic.id(), retention, catalogVersion()));
      }
    }
    for (GroupInfo group : groups) {
      if (isNewToUs(group.id()) || ours.unconfirmed(group.topic(), group.id()).isPresent()) {
        all.add(new ClusterMetadata.Unconfirmed(group.topic(), group.id(), catalogVersion()));
      }
    }
    return all;
  }

  long catalogVersion() {
    return isNews() ? version : ours.catalogVersion();
  }
}
