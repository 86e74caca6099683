package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LaneCount;
import dev.braid.broker.cluster.LastChanges;
import dev.braid.broker.cluster.StartingLanes;
import dev.braid.broker.cluster.Tenant;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.LongFunction;

/** Decides an operator's request against the metadata, and changes nothing itself. */
final class Decisions {
  private static final int MAX_LANES = 20_000;
  private static final int MAX_TOPICS = 1_000;
  private static final int MAX_GROUPS = 1_000;

  /** The least number of IDs that are left out after a restart. */
  private static final int SKIPPED_IDS = 4_096;

  /** The founding counts as a restart, in a new cluster's second change. */
  private static final long FOUNDING_RESTART = 2;

  private static final String NAME = "[A-Za-z0-9_][A-Za-z0-9._-]{0,199}";

  /** For a dead-letter topic: a dead letter may be a payment's only copy. */
  private static final TopicSettings KEEP_FOREVER =
      TopicSettings.DEFAULT.withRetention(Duration.ofMillis(Long.MAX_VALUE)).withSplitting(false);

  /** The changes to commit, and the answer to give once they are. */
  record Decision(List<Change> changes, Result result) {
    static Decision of(Change... changes) {
      return new Decision(List.of(changes), new Result.Done());
    }

    static Decision refuse(Problem.Code code, String message) {
      return new Decision(List.of(), Result.Failed.of(code, message));
    }
  }

  private final ClusterMetadata metadata;

  /** As {@link StartTimes} placed it. */
  private final OptionalLong placedStart;

  private final Tenant tenant;
  private final long nowMillis;

  Decisions(ClusterMetadata metadata, OptionalLong placedStart, Tenant tenant, long nowMillis) {
    this.tenant = tenant;
    this.placedStart = placedStart;
    this.metadata = metadata;
    this.nowMillis = nowMillis;
  }

  Decision decide(Operation operation) {
    return PartitionDecisions.objectionTo(metadata, operation).orElseGet(() -> allow(operation));
  }

  private Decision allow(Operation operation) {
    return switch (operation) {
      case Operation.DescribeCluster _ -> Decision.of();
      case Operation.CreateTopic create -> createTopic(create);
      case Operation.CreatePartitions it -> withTopic(it.topic(), topic -> partition(topic, it));
      case Operation.AlterTopic alter -> withTopic(alter.topic(), topic -> alter(topic, alter));
      case Operation.SplitKey it ->
          withAnnouncements(it.topic(), keys -> keys.announce(it, tenant));
      case Operation.ReleaseKey it -> withAnnouncements(it.topic(), keys -> keys.release(it));
      case Operation.DeleteTopic delete -> withTopic(delete.topic(), this::deleteTopic);
      case Operation.EnsureGroup ensure ->
          withTopic(ensure.topic(), topic -> ensureGroup(topic, ensure));
      case Operation.SeekGroup seek when seek.startMillis() < GroupSettings.END ->
          Decision.refuse(Problem.Code.INVALID, "a group cannot start before 1970");
      case Operation.SeekGroup seek when TopicRole.of(seek.topic()) == TopicRole.STANDBY ->
          RoleDecisions.FOLLOWS_ITS_SOURCE;
      case Operation.SeekGroup seek ->
          withGroup(
              seek.topic(),
              seek.group(),
              group ->
                  withStart(
                      start -> seek(group, new GroupSettings(start, group.settings().strict()))));
      case Operation.DeleteGroup delete ->
          withGroup(
              delete.topic(),
              delete.group(),
              group -> Decision.of(new Change.GroupDeleted(group.id())));
      case Operation.SetDeadLetters set ->
          withGroup(set.topic(), set.group(), group -> setDeadLetters(group, set));
      case Operation.LimitGroup limit ->
          withGroup(limit.topic(), limit.group(), group -> limit(group, limit));
      case Operation.FinishRestore it ->
          withTopic(it.topic() + TopicInfo.RESTORING, topic -> finishRestore(topic, it));
      case Operation.SetRole set -> RoleDecisions.setRole(metadata, set);
      case Operation.FollowGroup it -> withTopic(it.topic(), topic -> follow(topic, it));
      case Operation.PassStuck pass ->
          withGroup(
              pass.topic(),
              pass.group(),
              group -> Decision.of(new Change.GroupAltered(group.withPassesStuck(pass.on()))));
      case Operation.DrainNode drain -> drain(drain);
      case Operation.DismissFolder(Address address) -> dismiss(address);
      default -> throw new AssertionError("not the controller's: " + operation);
    };
  }

  /**
   * After a restart, nodes that the controller has forgotten may know of IDs that it has lost, and
   * it cannot wait for those. So it skips ahead, by a random amount in case they have restarted
   * too.
   */
  private int nextId() {
    LastChanges last = metadata.lastChanges();
    boolean skips = last.restarted() > Math.max(FOUNDING_RESTART, last.idGiven().version());
    int random = Math.floorMod(metadata.point().nonce(), 4 * SKIPPED_IDS);
    return metadata.lastId() + 1 + (skips ? SKIPPED_IDS + random : 0);
  }

  private Decision createTopic(Operation.CreateTopic create) {
    Optional<Decision> taken = RoleDecisions.objectionToName(metadata, create.topic());
    if (!create.topic().matches(NAME)) {
      return badName(create.topic());
    } else if (taken.isPresent()) {
      return taken.get();
    } else if (create.lanes() < 1
        || create.lanes() > MAX_LANES
        || tenant.topicsLeft(metadata, MAX_TOPICS - metadata.topics().size()) <= 0) {
      return Decision.refuse(
          Problem.Code.INVALID,
          "a topic has 1 to "
              + MAX_LANES
              + " lanes, and a cluster at most "
              + MAX_TOPICS
              + " topics"
              + tenant.note());
    }
    Map<Integer, Integer> homes = Homes.count(metadata);
    if (homes.isEmpty()) {
      return Decision.refuse(
          Problem.Code.UNAVAILABLE,
          "no log has formed yet: that takes "
              + metadata.founding().nodes()
              + " nodes, on at least "
              + metadata.founding().replicas()
              + " machines");
    }
    long room = tenant.room(metadata).lanes();
    if (create.lanes() > room) {
      return Decision.refuse(
          Problem.Code.INVALID,
          "the cluster has room for "
              + Math.max(0, room)
              + " more lanes"
              + tenant.note()
              + ": use fewer, delete a topic, or add nodes");
    }
    int id = nextId();
    return Decision.of(
        new Change.TopicCreated(
            new TopicInfo(
                id,
                create.topic(),
                create.lanes(),
                create.settings(),
                nowMillis,
                tenant.principal(),
                false),
            startingLanes(create.lanes(), homes)));
  }

  private Decision partition(TopicInfo source, Operation.CreatePartitions create) {
    return objectionToAnotherGroup(source)
        .orElseGet(() -> PartitionDecisions.create(metadata, source, create, this::createTopic));
  }

  /** Each goes to the log that is home to the fewest so far. */
  private StartingLanes startingLanes(int count, Map<Integer, Integer> homes) {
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
    TopicInfo altered = topic.withSettings(alter.changes().applyTo(topic.settings()));
    return Decision.of(new Change.TopicChanged(altered, List.of()));
  }

  private Decision finishRestore(TopicInfo draft, Operation.FinishRestore finish) {
    if (draft.id() != finish.id()) {
      return Decision.refuse(
          Problem.Code.INVALID, "topic " + draft.name() + " is another restore's");
    }
    return RoleDecisions.objectionToName(metadata, finish.topic())
        .orElse(Decision.of(new Change.TopicChanged(draft.withName(finish.topic()), List.of())));
  }

  private Decision follow(TopicInfo topic, Operation.FollowGroup follow) {
    return RoleDecisions.follow(
        metadata,
        topic,
        follow,
        settings ->
            objectionToGroup(topic, follow.group())
                .orElseGet(() -> Decision.of(created(topic.id(), follow.group(), settings))),
        this::seek);
  }

  /** A group that starts again is a new one of the same name, so that all its old grants lapse. */
  private Decision seek(GroupInfo group, GroupSettings settings) {
    GroupInfo next =
        new GroupInfo(
                nextId(),
                group.topic(),
                group.name(),
                settings,
                group.deadLetters(),
                group.hold(),
                group.firstId(),
                group.owner(),
                group.passesStuck())
            .withHold(group.hold().maxLagMillis(), false);
    return Decision.of(new Change.GroupDeleted(group.id()), new Change.GroupCreated(next));
  }

  private static Decision limit(GroupInfo group, Operation.LimitGroup limit) {
    long maxLagMillis = limit.maxLagMillis();
    if (TopicRole.of(limit.topic()) == TopicRole.STANDBY
        && maxLagMillis == RetentionHold.overtaking(group.followed())) {
      return Decision.of(new Change.GroupOvertaken(group.id(), group.hold().maxLagMillis()));
    }
    return maxLagMillis <= 0
        ? Decision.refuse(Problem.Code.INVALID, "a group's limit must be more than 0")
        : Decision.of(new Change.GroupAltered(group.withHold(maxLagMillis, group.isOvertaken())));
  }

  private Decision ensureGroup(TopicInfo topic, Operation.EnsureGroup ensure) {
    Optional<GroupInfo> existing = metadata.group(topic.id(), ensure.group());
    if (topic.role() == TopicRole.STANDBY) {
      return RoleDecisions.FOLLOWS_ITS_SOURCE;
    } else if (existing.isPresent()) {
      return existing.get().isOvertaken()
          ? Decision.refuse(Problem.Code.OVERTAKEN, existing.get().overtakenMessage())
          : Decision.of();
    }
    boolean strict = ensure.settings().strict();
    LongFunction<Decision> create =
        start -> Decision.of(created(topic.id(), ensure.group(), new GroupSettings(start, strict)));
    return objectionToGroup(topic, ensure.group()).orElseGet(() -> withStart(create));
  }

  private Optional<Decision> objectionToGroup(TopicInfo topic, String name) {
    return name.matches(NAME) ? objectionToAnotherGroup(topic) : Optional.of(badName(name));
  }

  private Optional<Decision> objectionToAnotherGroup(TopicInfo topic) {
    int groups = metadata.groups().size() + metadata.departures().size();
    if (tenant.groupsLeft(metadata, MAX_GROUPS - groups) <= 0) {
      return Optional.of(
          Decision.refuse(
              Problem.Code.INVALID,
              "a cluster has at most " + MAX_GROUPS + " groups" + tenant.note()));
    } else if (!tenant.room(metadata).fits(LaneCount.ofGroupIn(metadata, topic.id()))) {
      return Optional.of(
          Decision.refuse(
              Problem.Code.INVALID,
              "the cluster has no room for another group on "
                  + LaneCount.ofGroupIn(metadata, topic.id()).cursors()
                  + " lanes"
                  + tenant.note()
                  + ": delete a group, or add nodes"));
    }
    return Optional.empty();
  }

  private Change created(int topic, String name, GroupSettings settings) {
    return new Change.GroupCreated(
        new GroupInfo(nextId(), topic, name, settings).withOwner(tenant.principal()));
  }

  /** Parked sub-keys need their dead letters, so a group keeps one dead-letter topic for life. */
  private Decision setDeadLetters(GroupInfo group, Operation.SetDeadLetters set) {
    Optional<TopicInfo> existing = metadata.topic(set.deadLetterTopic());
    int topic = existing.map(TopicInfo::id).orElse(nextId());
    if (set.attempts() != DeadLetterPolicy.MANUAL && set.attempts() < 2) {
      return Decision.refuse(
          Problem.Code.INVALID,
          "one attempt cannot tell a bad message from an outage: allow 2 or more");
    } else if (topic == group.topic()) {
      return Decision.refuse(Problem.Code.INVALID, "a topic cannot hold its own dead letters");
    } else if (group.deadLetters().filter(policy -> policy.topic() != topic).isPresent()) {
      return Decision.refuse(
          Problem.Code.INVALID, "group " + group.name() + " has another dead-letter topic already");
    } else if (group.deadLetters().isEmpty()
        && existing.filter(it -> KEEP_FOREVER.keepsMoreThan(it.settings())).isPresent()) {
      return Decision.refuse(
          Problem.Code.INVALID,
          "topic "
              + set.deadLetterTopic()
              + " could drop dead letters before they are released: make its retention unlimited,"
              + " in age and in bytes, or name a new topic");
    }
    Decision creation =
        existing.isPresent()
            ? Decision.of()
            : createTopic(new Operation.CreateTopic(set.deadLetterTopic(), 1, KEEP_FOREVER));
    if (creation.result() instanceof Result.Failed) {
      return creation;
    }
    List<Change> changes = new ArrayList<>(creation.changes());
    changes.add(
        new Change.GroupAltered(
            group.withDeadLetters(new DeadLetterPolicy(topic, set.attempts()))));
    return new Decision(changes, creation.result());
  }

  private Decision deleteTopic(TopicInfo topic) {
    return metadata.groups().stream()
        .filter(group -> group.hasDeadLettersIn(topic.id()))
        .findFirst()
        .map(
            group ->
                Decision.refuse(
                    Problem.Code.INVALID,
                    "topic " + topic.name() + " holds the dead letters of group " + group.name()))
        .orElseGet(() -> PartitionDecisions.deletionOf(metadata, topic));
  }

  private Decision dismiss(Address address) {
    var settled = new Change.FolderSettled(address, Change.FolderSettled.ANY);
    return metadata.isNews(settled)
        ? Decision.of(settled)
        : Decision.refuse(Problem.Code.INVALID, "no old folder is listed at " + address);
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
      return Decision.refuse(Problem.Code.INVALID, "there is no node " + drain.node());
    } else if (drain.draining() && machinesLeft < metadata.founding().replicas()) {
      return Decision.refuse(
          Problem.Code.INVALID,
          "draining node " + drain.node() + " would leave fewer machines than a log has replicas");
    } else if (drain.draining()
        && metadata.founding().replicas() == 1
        && metadata.hasReplicasOn(drain.node())) {
      return Decision.refuse(
          Problem.Code.INVALID,
          "this cluster keeps one copy of each log, and such a log cannot leave node "
              + drain.node()
              + ": mirror its topics to a new cluster instead");
    } else if (drain.draining() && node.get().isAvailable() && !fitsWithout(drain.node())) {
      return Decision.refuse(
          Problem.Code.INVALID,
          "without node "
              + drain.node()
              + ", the other nodes' heaps would not hold the cluster's lanes and groups: delete a"
              + " topic or a group, or add a node");
    }
    return Decision.of(
        new Change.NodeChanged(
            new NodeStatus(node.get().info(), node.get().up(), drain.draining())));
  }

  private boolean fitsWithout(int node) {
    LaneCount capacity = LaneCount.capacityWithout(metadata, node);
    return capacity.equals(LaneCount.capacityOf(metadata))
        || capacity.withReserve().fits(LaneCount.allIn(metadata));
  }

  private static Decision badName(String name) {
    return Decision.refuse(
        Problem.Code.INVALID,
        "'"
            + name
            + "' is not a name: use up to 200 letters, digits, dots, dashes and underscores");
  }

  private Decision withStart(LongFunction<Decision> then) {
    return placedStart.isPresent()
        ? then.apply(placedStart.getAsLong())
        : Decision.refuse(Problem.Code.UNAVAILABLE, "the group was created or deleted meanwhile");
  }

  private Decision withTopic(String name, Function<TopicInfo, Decision> then) {
    return metadata
        .topic(name)
        .map(then)
        .orElseGet(() -> Decision.refuse(Problem.Code.UNKNOWN_TOPIC, "there is no topic " + name));
  }

  private Decision withAnnouncements(String name, Function<AnnouncementDecisions, Decision> then) {
    return withTopic(name, it -> then.apply(new AnnouncementDecisions(metadata, it, nowMillis)));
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
                            Problem.Code.UNKNOWN_GROUP,
                            "topic " + topic + " has no group " + name)));
  }
}
