package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.controller.Decisions.Decision;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Decides what a mirror asks of the controller: a topic's role, and a standby's groups. */
final class RoleDecisions {
  static final Decision FOLLOWS_ITS_SOURCE =
      Decision.refuse(Problem.Code.INVALID, "a standby's groups follow those of its source");

  private RoleDecisions() {}

  /** A standby or a fenced topic keeps its own name from use, since another site writes to that. */
  static Optional<Decision> objectionToName(ClusterMetadata metadata, String name) {
    boolean isStandby = TopicRole.of(name) == TopicRole.STANDBY;
    return namesakes(metadata, name).stream()
        .filter(it -> !isStandby || it.role() != TopicRole.FENCED)
        .findFirst()
        .map(it -> exists(name, it));
  }

  private static List<TopicInfo> namesakes(ClusterMetadata metadata, String name) {
    String own = TopicRole.ownName(name);
    return metadata.topics().stream().filter(it -> it.ownName().equals(own)).toList();
  }

  private static Decision exists(String name, TopicInfo other) {
    String as = other.name().equals(name) ? "" : ", as " + other.name();
    return Decision.refuse(Problem.Code.ALREADY_EXISTS, "topic " + name + " already exists" + as);
  }

  static Decision setRole(ClusterMetadata metadata, Operation.SetRole set) {
    String name = set.role().nameOf(set.topic(), set.tag());
    TopicInfo topic = metadata.topic(set.id()).orElse(null);
    if (topic != null
        && (set.role() == TopicRole.PARTITIONED || topic.partitioning().isPresent())) {
      return PartitionDecisions.begin(topic, set);
    } else if (topic != null && topic.name().equals(name)) {
      return Decision.of();
    } else if (topic == null || !topic.name().equals(set.topic())) {
      return Decision.refuse(Problem.Code.UNKNOWN_TOPIC, "there is no topic " + set.topic());
    } else if (set.role() != nextRoleOf(topic)) {
      return Decision.refuse(Problem.Code.INVALID, topic.name() + " cannot become " + name);
    } else if (metadata.groups().stream().anyMatch(it -> it.hasDeadLettersIn(topic.id()))) {
      return Decision.refuse(Problem.Code.INVALID, topic.name() + " holds a group's dead letters");
    }
    return namesakes(metadata, name).stream()
        .filter(it -> it.id() != topic.id())
        .filter(it -> it.name().equals(name) || it.role() != TopicRole.FENCED)
        .findFirst()
        .map(it -> exists(name, it))
        .orElseGet(() -> Decision.of(new Change.TopicChanged(topic.withName(name), List.of())));
  }

  private static TopicRole nextRoleOf(TopicInfo topic) {
    if (topic.name().equals(TopicRole.STANDBY.nameOf(topic.name(), TopicRole.UNBOUND))) {
      return TopicRole.STANDBY;
    }
    return topic.role() == TopicRole.PRIMARY ? TopicRole.FENCED : TopicRole.PRIMARY;
  }

  /** IDs only rise at the source, so a request that comes late undoes no seek. */
  static Decision follow(
      ClusterMetadata metadata,
      TopicInfo topic,
      Operation.FollowGroup follow,
      Function<GroupSettings, Decision> create,
      BiFunction<GroupInfo, GroupSettings, Decision> seek) {
    Optional<GroupInfo> group = metadata.group(topic.id(), follow.group());
    if (topic.role() != TopicRole.STANDBY || follow.source() <= 0) {
      return Decision.refuse(Problem.Code.INVALID, "only a standby's group can follow another");
    }
    var settings = new GroupSettings(follow.source(), follow.strict());
    if (group.isEmpty()) {
      return follow.deleted() ? Decision.of() : create.apply(settings);
    }
    long followed = group.get().followed();
    if (follow.deleted()) {
      return followed == follow.source()
          ? Decision.of(new Change.GroupDeleted(group.get().id()))
          : Decision.of();
    }
    return followed < follow.source() ? seek.apply(group.get(), settings) : Decision.of();
  }
}
