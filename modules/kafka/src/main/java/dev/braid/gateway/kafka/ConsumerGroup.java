package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData.Assignment;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData.TopicPartitions;
import org.apache.kafka.common.protocol.Errors;

/**
 * The protocol of KIP-848. The coordinator assigns the partitions. One moves when its holder has
 * said that it has let go, or has been expelled, and the others are read all the while.
 */
final class ConsumerGroup extends Membership<ConsumerGroup.Subscriber> {
  /** As Kafka's. Its clients cannot choose. */
  static final int SESSION_MILLIS = 45_000;

  /** A partition moves in about two of these. */
  private static final int HEARTBEAT_MILLIS = 1_000;

  private static final int JOINS = 0;
  private static final int LEAVES_FOR_A_WHILE = -2;

  static final class Subscriber extends Member {
    int epoch;

    /** What it still says if its last answer was lost. */
    int previousEpoch;

    /** Where the assignor wants it to be. */
    Set<TopicPartition> target = Set.of();

    /** Of those that it holds, the ones that it has been told to give up, and by when. */
    final Set<TopicPartition> revoked = new HashSet<>();

    long revokedBy;

    /** Those that it last said that it reads. */
    Set<TopicPartition> owned = Set.of();

    boolean isAway;

    /** Until then, its topics are a guess. */
    boolean hasSubscribed;

    boolean wasAskedToSubscribe;

    Subscriber(String id, String instance, String client) {
      super(id, instance, client);
    }
  }

  /** What the members' targets were worked out from. */
  private Map<String, Shape> shapes = Map.of();

  private boolean isTargetOld = true;

  ConsumerGroup(Context context, int epoch) {
    super(context, epoch);
    protocol = Assignors.UNIFORM;
  }

  static ConsumerGroupHeartbeatResponseData refusal(Errors error, String why) {
    return new ConsumerGroupHeartbeatResponseData().setErrorCode(error.code()).setErrorMessage(why);
  }

  @Override
  Subscriber newMember(String id, String instance, String client) {
    return new Subscriber(id, instance, client);
  }

  @Override
  void recover(Roster roster, boolean isWhole) {
    super.recover(roster, isWhole);
    for (Subscriber member : members.values()) {
      member.epoch = member.held.values().stream().max(Integer::compare).orElseThrow();
      member.target = Set.copyOf(member.held.keySet());
      member.owned = member.target;
    }
  }

  CompletableFuture<ConsumerGroupHeartbeatResponseData> heartbeat(
      ConsumerGroupHeartbeatRequestData request, String client) {
    String id = request.memberId().isEmpty() ? context.newId() : request.memberId();
    Speaker speaker = new Speaker(id, request.instanceId(), request.memberEpoch());
    Errors error = speaker.epoch() == JOINS ? admit(speaker, client) : identify(speaker);
    if (error == Errors.NONE && speaker.epoch() > JOINS) {
      error = judge(members.get(id), request);
    }
    if (error != Errors.NONE) {
      return completedFuture(refusal(error, error.message()));
    }
    Subscriber member = members.get(id);
    var response =
        new ConsumerGroupHeartbeatResponseData()
            .setMemberId(id)
            .setHeartbeatIntervalMs(HEARTBEAT_MILLIS);
    member.heardAt = context.nanos();
    member.isAway = speaker.epoch() == LEAVES_FOR_A_WHILE && !member.instance.isEmpty();
    if (speaker.epoch() < JOINS) {
      if (!member.isAway) {
        expel(member);
      }
      return completedFuture(response.setMemberEpoch(speaker.epoch()));
    }
    update(member, request);
    boolean hasRevoked = reconcile(member, request);
    // It has had no answer about its present epoch; or has begun afresh, after an error.
    if (hasRevoked || member.epoch != speaker.epoch() || request.topicPartitions() != null) {
      response.setAssignment(assignmentOf(member));
    }
    response.setMemberEpoch(member.epoch);
    return context.saved().thenApply(_ -> response);
  }

  /** One that joins holds nothing, unless it is a static member that has come back. */
  private Errors admit(Speaker speaker, String client) {
    Subscriber former =
        Objects.requireNonNullElse(withInstance(speaker.instance()), new Subscriber("", "", ""));
    if (!former.id.equals(speaker.id()) && former.hasSubscribed && !former.isAway) {
      return Errors.UNRELEASED_INSTANCE_ID;
    } else if (members.size() >= MOST_MEMBERS
        && former.id.isEmpty()
        && !members.containsKey(speaker.id())) {
      return Errors.GROUP_MAX_SIZE_REACHED;
    }
    Subscriber member = new Subscriber(speaker.id(), speaker.instance(), client);
    member.sessionMillis = SESSION_MILLIS;
    member.target = former.target;
    members.remove(former.id);
    members.put(member.id, member);
    isTargetOld = true;
    return Errors.NONE;
  }

  private Errors judge(Subscriber member, ConsumerGroupHeartbeatRequestData request) {
    int said = request.memberEpoch();
    boolean lostAnAnswer =
        said < member.epoch && (said == member.previousEpoch || !member.hasSubscribed);
    if (member.isAway || (said != member.epoch && !lostAnAnswer)) {
      return Errors.FENCED_MEMBER_EPOCH;
    } else if (member.hasSubscribed || request.subscribedTopicNames() != null) {
      member.previousEpoch = said;
      return Errors.NONE;
    } else if (member.wasAskedToSubscribe) {
      return Errors.FENCED_MEMBER_EPOCH;
    }
    member.wasAskedToSubscribe = true; // After an error, a client says everything again.
    return Errors.COORDINATOR_LOAD_IN_PROGRESS;
  }

  private void update(Subscriber member, ConsumerGroupHeartbeatRequestData request) {
    if (request.subscribedTopicNames() != null) {
      Set<String> topics = Set.copyOf(request.subscribedTopicNames());
      isTargetOld |= !topics.equals(member.topics);
      member.topics = topics;
    }
    if (request.serverAssignor() != null && !protocol.equals(request.serverAssignor())) {
      protocol = request.serverAssignor();
      isTargetOld = true;
    }
    member.rebalanceMillis =
        request.rebalanceTimeoutMs() > 0 ? request.rebalanceTimeoutMs() : member.rebalanceMillis;
    member.owned = request.topicPartitions() == null ? member.owned : ownedOf(member, request);
    member.hasSubscribed = true;
  }

  /** Takes one step towards its target. True if it must now give something up. */
  private boolean reconcile(Subscriber member, ConsumerGroupHeartbeatRequestData request) {
    retarget();
    boolean hasChanged = member.epoch == JOINS;
    if (!member.revoked.isEmpty() && hasLetGo(member, request)) {
      member.held.keySet().removeAll(member.revoked);
      member.revoked.clear();
      hasChanged = true;
    }
    if (member.revoked.isEmpty()) {
      member.held.keySet().stream()
          .filter(it -> !member.target.contains(it))
          .forEach(member.revoked::add);
      member.revokedBy = context.nanos() + member.rebalanceMillis * Clock.MILLISECOND;
    }
    if (member.revoked.isEmpty() && member.held.size() < member.target.size()) {
      Set<TopicPartition> free = new HashSet<>(member.target);
      members.values().forEach(other -> other.held.keySet().forEach(free::remove));
      free.forEach(it -> member.held.put(it, epoch + 1));
      hasChanged |= !free.isEmpty();
    }
    if (hasChanged) {
      member.previousEpoch = request.memberEpoch();
      member.epoch = ++epoch;
      var _ = context.save(roster());
    }
    return !member.revoked.isEmpty();
  }

  /** A client says nothing of a partition that it gave up under the last coordinator. */
  private static boolean hasLetGo(Subscriber member, ConsumerGroupHeartbeatRequestData request) {
    return request.memberEpoch() == member.epoch
        && Collections.disjoint(member.owned, member.revoked);
  }

  private Set<TopicPartition> ownedOf(
      Subscriber member, ConsumerGroupHeartbeatRequestData request) {
    Map<Uuid, Set<Integer>> said = new HashMap<>();
    request.topicPartitions().forEach(it -> said.put(it.topicId(), new HashSet<>(it.partitions())));
    return member.held.keySet().stream()
        .filter(it -> said.getOrDefault(idOf(it.topic()), Set.of()).contains(it.partition()))
        .collect(Collectors.toSet());
  }

  Uuid idOf(String topic) {
    Shape shape = context.shapeOf(topic);
    return shape == null ? Uuid.ZERO_UUID : shape.id();
  }

  private void retarget() {
    if (isTargetOld) {
      isTargetOld = false;
      shapes = currentShapes();
      Assignors.assign(protocol, all(), shapes);
    }
  }

  private Map<String, Shape> currentShapes() {
    Map<String, Shape> now = new TreeMap<>();
    topics().forEach(topic -> now.computeIfAbsent(topic, context::shapeOf));
    return now;
  }

  /** A topic may have been given a copy. */
  void onTopicsLookedUp() {
    isTargetOld |= !shapes.equals(currentShapes());
  }

  private Roster roster() {
    Set<String> topics = topics();
    Map<TopicPartition, PartitionHolder.Member> holders = new HashMap<>();
    for (Subscriber member : members.values()) {
      PartitionHolder.Member stored = member.stored(false, protocol, member.epoch);
      for (TopicPartition partition : member.held.keySet()) {
        holders.put(partition, stored);
        topics.add(partition.topic());
      }
    }
    return new Roster(topics, holders);
  }

  private Assignment assignmentOf(Subscriber member) {
    List<TopicPartitions> topics = new ArrayList<>();
    byTopic(member.held.keySet().stream().filter(it -> !member.revoked.contains(it)).toList())
        .forEach(
            (topic, each) ->
                topics.add(new TopicPartitions().setTopicId(idOf(topic)).setPartitions(each)));
    return new Assignment().setTopicPartitions(topics);
  }

  static Map<String, List<Integer>> byTopic(Collection<TopicPartition> partitions) {
    Map<String, List<Integer>> topics = new TreeMap<>();
    partitions.forEach(
        it -> topics.computeIfAbsent(it.topic(), _ -> new ArrayList<>()).add(it.partition()));
    topics.values().forEach(it -> it.sort(null));
    return topics;
  }

  /**
   * A commit can cross the answer that raises its member's epoch. It then counts if the member has
   * held each of its partitions ever since.
   */
  @Override
  Errors mayCommit(Speaker speaker, Collection<TopicPartition> partitions) {
    Errors error = identify(speaker);
    if (error != Errors.NONE) {
      return error;
    }
    Subscriber member = members.get(speaker.id());
    boolean isCurrent =
        speaker.epoch() == member.epoch
            || (speaker.epoch() < member.epoch
                && partitions.stream()
                    .allMatch(
                        it -> member.held.getOrDefault(it, Integer.MAX_VALUE) <= speaker.epoch()));
    return isCurrent && !member.isAway ? Errors.NONE : Errors.STALE_MEMBER_EPOCH;
  }

  @Override
  void tick() {
    long now = context.nanos();
    members.values().stream()
        .filter(it -> it.isSilentAt(now) || (!it.revoked.isEmpty() && now - it.revokedBy > 0))
        .toList()
        .forEach(this::expel);
  }

  private void expel(Subscriber member) {
    members.remove(member.id);
    isTargetOld = true;
  }

  @Override
  String state() {
    if (members.isEmpty()) {
      return "Empty";
    }
    boolean isSettled =
        !isTargetOld
            && members.values().stream().allMatch(it -> it.target.equals(it.held.keySet()));
    return isSettled ? "Stable" : "Reconciling";
  }
}
