package dev.braid.broker.controller;

import dev.braid.api.ErrorCode;
import dev.braid.api.GroupSettings;
import dev.braid.api.TopicSettings;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.cluster.Ownership;
import dev.braid.broker.cluster.Quotas;
import dev.braid.broker.cluster.StartingLanes;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;

/** Decides an operator's request against the metadata, and changes nothing itself. */
final class Decisions {
  private static final int MAX_LANES = 20_000;
  private static final String NAME = "[A-Za-z0-9_][A-Za-z0-9._-]{0,199}";

  /** For a dead-letter topic: a dead letter may be a payment's only copy. */
  private static final TopicSettings KEEP_FOREVER =
      TopicSettings.DEFAULT.withRetention(Duration.ofMillis(Long.MAX_VALUE)).withSplitting(false);

  /** The changes to commit, and the answer to give once they are. */
  record Decision(List<MetadataChange> changes, Result result) {
    static Decision of(MetadataChange... changes) {
      return new Decision(List.of(changes), new Result.Done());
    }

    static Decision refuse(ErrorCode code, String message) {
      return new Decision(List.of(), Result.Failed.of(code, message));
    }
  }

  private final ClusterMetadata metadata;
  private final Quotas quotas;
  private final String principal;
  private final long nowMillis;

  /** Creates the decider for one principal's request. */
  Decisions(ClusterMetadata metadata, Quotas quotas, String principal, long nowMillis) {
    this.quotas = quotas;
    this.principal = principal;
    this.metadata = metadata;
    this.nowMillis = nowMillis;
  }

  Decision decide(Operation operation) {
    return switch (operation) {
      case Operation.DescribeCluster _ ->
          new Decision(List.of(), new Result.Cluster(metadata.view()));

      case Operation.CreateTopic create -> createTopic(create);
      case Operation.AlterTopic alter -> withTopic(alter.topic(), topic -> alter(topic, alter));
      case Operation.DeleteTopic delete -> withTopic(delete.topic(), this::deleteTopic);
      case Operation.EnsureGroup ensure ->
          withTopic(ensure.topic(), topic -> ensureGroup(topic, ensure));
      case Operation.SeekGroup seek when seek.startMillis() < GroupSettings.END ->
          Decision.refuse(ErrorCode.INVALID, "a group cannot start before 1970");
      case Operation.SeekGroup seek ->
          withGroup(seek.topic(), seek.group(), group -> seek(group, seek));
      case Operation.DeleteGroup delete ->
          withGroup(
              delete.topic(),
              delete.group(),
              group -> Decision.of(new MetadataChange.GroupDeleted(group.id())));
      case Operation.SetDeadLetters set ->
          withGroup(set.topic(), set.group(), group -> setDeadLetters(group, set));
      case Operation.LimitGroup limit ->
          withGroup(limit.topic(), limit.group(), group -> limit(group, limit.maxLagMillis()));
      case Operation.DrainNode drain -> drain(drain);
      default -> throw new AssertionError("not the controller's: " + operation);
    };
  }

  private Decision createTopic(Operation.CreateTopic create) {
    if (!create.topic().matches(NAME)) {
      return badName(create.topic());
    } else if (metadata.topic(create.topic()).isPresent()) {
      return Decision.refuse(
          ErrorCode.ALREADY_EXISTS, "topic " + create.topic() + " already exists");
    } else if (create.lanes() < 1 || create.lanes() > MAX_LANES) {
      return Decision.refuse(ErrorCode.INVALID, "a topic has 1 to " + MAX_LANES + " lanes");
    }
    Map<Integer, Integer> homes = HomeBalancer.count(metadata);
    if (homes.isEmpty()) {
      return Decision.refuse(
          ErrorCode.UNAVAILABLE,
          "no log has formed yet: that takes "
              + metadata.founding().nodes()
              + " nodes, on at least "
              + metadata.founding().replicas()
              + " machines");
    }
    long lanes = metadata.topics().stream().mapToLong(TopicInfo::startingLanes).sum();
    Optional<Decision> refusal =
        checkRoom(Resource.TOPICS, metadata.topics().size(), 1)
            .or(() -> checkRoom(Resource.LANES, lanes, create.lanes()));
    if (refusal.isPresent()) {
      return refusal.get();
    }
    int id = metadata.lastId() + 1;
    return Decision.of(
        new MetadataChange.TopicCreated(
            new TopicInfo(
                id, create.topic(), create.lanes(), create.settings(), nowMillis, principal),
            placeLanes(create.lanes(), homes)));
  }

  /**
   * A refusal, if the cluster has no capacity for this much more, or the principal may not own it.
   */
  private Optional<Decision> checkRoom(Resource resource, long inCluster, long more) {
    long room = Math.max(0, Ownership.capacity(metadata, resource) - inCluster);
    if (more > room) {
      return Optional.of(
          Decision.refuse(
              ErrorCode.INVALID,
              "the cluster has room for %d more %s, and this needs %d: delete some%s"
                  .formatted(
                      room,
                      resource.label(),
                      more,
                      resource == Resource.LANES || resource == Resource.CURSORS
                          ? ", or add nodes"
                          : "")));
    }
    return quotas
        .checkOwning(metadata, principal, resource, more)
        .map(problem -> Decision.refuse(problem.code(), problem.message()));
  }

  /** Assigns each lane to the log that has the fewest starting lanes so far. */
  private StartingLanes placeLanes(int count, Map<Integer, Integer> homes) {
    List<Integer> logs = new ArrayList<>();
    Queue<Integer> emptiest =
        new PriorityQueue<>(Comparator.<Integer>comparingInt(homes::get).thenComparing(log -> log));
    emptiest.addAll(homes.keySet());
    for (int i = 0; i < count; i++) {
      int log = emptiest.remove();
      homes.merge(log, 1, Integer::sum);
      emptiest.add(log);
      logs.add(log);
    }
    return StartingLanes.of(metadata.lastLaneNumber(), logs);
  }

  private static Decision alter(TopicInfo topic, Operation.AlterTopic alter) {
    TopicInfo altered =
        new TopicInfo(
            topic.id(),
            topic.name(),
            topic.startingLanes(),
            alter.settings(),
            topic.createdMillis(),
            topic.owner());
    return Decision.of(new MetadataChange.TopicAltered(altered));
  }

  /**
   * A seek replaces the group with a new one of the same name, which invalidates all its grants.
   */
  private Decision seek(GroupInfo group, Operation.SeekGroup seek) {
    GroupSettings settings = new GroupSettings(seek.startMillis(), group.settings().strict());
    GroupInfo next =
        new GroupInfo(
                metadata.lastId() + 1,
                group.topic(),
                group.name(),
                settings,
                group.deadLetters(),
                group.hold(),
                group.owner())
            .withHold(group.hold().maxLagMillis(), false);
    return Decision.of(
        new MetadataChange.GroupDeleted(group.id()), new MetadataChange.GroupCreated(next));
  }

  private static Decision limit(GroupInfo group, long maxLagMillis) {
    return maxLagMillis <= 0
        ? Decision.refuse(ErrorCode.INVALID, "a group's limit must be more than 0")
        : Decision.of(
            new MetadataChange.GroupAltered(group.withHold(maxLagMillis, group.isOvertaken())));
  }

  private Decision ensureGroup(TopicInfo topic, Operation.EnsureGroup ensure) {
    Optional<GroupInfo> existing = metadata.group(topic.id(), ensure.group());
    if (!ensure.group().matches(NAME)) {
      return badName(ensure.group());
    } else if (existing.isPresent()) {
      return existing.get().isOvertaken()
          ? Decision.refuse(ErrorCode.OVERTAKEN, existing.get().overtakenMessage())
          : Decision.of();
    }
    return checkRoom(Resource.GROUPS, metadata.groups().size() + metadata.departures().size(), 1)
        .or(() -> checkRoom(Resource.CURSORS, cursors(), topic.startingLanes()))
        .orElseGet(() -> Decision.of(created(topic.id(), ensure.group(), ensure.settings())));
  }

  /** A group has a cursor in each lane of its topic. */
  private long cursors() {
    return metadata.groups().stream()
        .flatMap(group -> metadata.topic(group.topic()).stream())
        .mapToLong(TopicInfo::startingLanes)
        .sum();
  }

  private MetadataChange created(int topic, String name, GroupSettings settings) {
    return new MetadataChange.GroupCreated(
        new GroupInfo(metadata.lastId() + 1, topic, name, settings, principal));
  }

  /** Parked sub-keys need their dead letters, so a group keeps one dead-letter topic for life. */
  private Decision setDeadLetters(GroupInfo group, Operation.SetDeadLetters set) {
    Optional<TopicInfo> existing = metadata.topic(set.deadLetterTopic());
    int topic = existing.map(TopicInfo::id).orElse(metadata.lastId() + 1);
    if (set.attempts() != DeadLetterPolicy.MANUAL && set.attempts() < 2) {
      return Decision.refuse(
          ErrorCode.INVALID,
          "one attempt cannot tell a bad message from an outage: allow 2 or more");
    } else if (topic == group.topic()) {
      return Decision.refuse(ErrorCode.INVALID, "a topic cannot hold its own dead letters");
    } else if (group.deadLetters().filter(policy -> policy.topic() != topic).isPresent()) {
      return Decision.refuse(
          ErrorCode.INVALID, "group " + group.name() + " has another dead-letter topic already");
    }
    Decision creation =
        existing.isPresent()
            ? Decision.of()
            : createTopic(new Operation.CreateTopic(set.deadLetterTopic(), 1, KEEP_FOREVER));
    if (creation.result() instanceof Result.Failed) {
      return creation;
    }
    List<MetadataChange> changes = new ArrayList<>(creation.changes());
    changes.add(
        new MetadataChange.GroupAltered(
            group.withDeadLetters(new DeadLetterPolicy(topic, set.attempts()))));
    return new Decision(changes, creation.result());
  }

  private Decision deleteTopic(TopicInfo topic) {
    return metadata.groups().stream()
        .filter(group -> group.deadLetters().filter(it -> it.topic() == topic.id()).isPresent())
        .findFirst()
        .map(
            group ->
                Decision.refuse(
                    ErrorCode.INVALID,
                    "topic " + topic.name() + " holds the dead letters of group " + group.name()))
        .orElseGet(() -> Decision.of(new MetadataChange.TopicDeleted(topic.id())));
  }

  private Decision drain(Operation.DrainNode drain) {
    Optional<NodeStatus> node = metadata.node(drain.node());
    long machinesLeft =
        metadata.nodes().stream()
            .filter(other -> other.id() != drain.node() && !other.draining())
            .map(other -> other.info().machine())
            .distinct()
            .count();
    if (node.isEmpty()) {
      return Decision.refuse(ErrorCode.INVALID, "there is no node " + drain.node());
    } else if (drain.draining() && machinesLeft < metadata.founding().replicas()) {
      return Decision.refuse(
          ErrorCode.INVALID,
          "draining node " + drain.node() + " would leave fewer machines than a log has replicas");
    }
    return Decision.of(
        new MetadataChange.NodeChanged(
            new NodeStatus(node.get().info(), node.get().up(), drain.draining())));
  }

  private static Decision badName(String name) {
    return Decision.refuse(
        ErrorCode.INVALID,
        "'"
            + name
            + "' is not a name: use up to 200 letters, digits, dots, dashes and underscores");
  }

  private Decision withTopic(String name, Function<TopicInfo, Decision> then) {
    return metadata
        .topic(name)
        .map(then)
        .orElseGet(() -> Decision.refuse(ErrorCode.UNKNOWN_TOPIC, "there is no topic " + name));
  }

  private Decision withGroup(String topic, String name, Function<GroupInfo, Decision> then) {
    return withTopic(
        topic,
        it ->
            metadata
                .group(it.id(), name)
                .map(then)
                .orElseGet(
                    () ->
                        Decision.refuse(
                            ErrorCode.UNKNOWN_GROUP, "topic " + topic + " has no group " + name)));
  }
}
