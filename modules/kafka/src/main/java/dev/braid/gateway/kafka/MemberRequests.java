package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.braid.gateway.Caller;
import dev.braid.gateway.kafka.Membership.Speaker;
import dev.braid.protocol.model.GroupClaim;
import dev.braid.protocol.model.Routes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.JoinGroupRequest;

/** Checks one connection's requests about membership, and takes them to the {@link Coordinator}. */
final class MemberRequests {
  private static final int LEAST_SESSION_MILLIS = 1_000;

  /** As Kafka's. */
  private static final int MOST_SESSION_MILLIS = 1_800_000;

  private static final int MOST_ASSIGNORS = 16;

  /** Of a leader's assignments together. */
  private static final int MOST_PARTITIONS = 32_768;

  /** What a request holds at the coordinator, until it is answered. */
  private static final int WAITER_BYTES = 1 << 10;

  private static final long HEAP_PER_BYTE = 8;

  private final KafkaConnection connection;
  private final PortThread thread;
  private final Coordinator coordinator;

  /** Of the request in hand. */
  int requestBytes;

  MemberRequests(KafkaConnection connection, PortThread thread) {
    this.connection = connection;
    this.thread = thread;
    this.coordinator = thread.coordinator.get();
  }

  CompletableFuture<FindCoordinatorResponseData> find(
      FindCoordinatorRequestData request, short version) {
    if (request.keyType() != CoordinatorType.GROUP.id()) {
      return completedFuture(Refusals.of(request, version));
    }
    return thread
        .gateway
        .availableNodes()
        .thenApplyAsync(
            nodes -> Refusals.coordinators(request, version, group -> coordinatorOf(group, nodes)),
            thread.host.loop());
  }

  private FindCoordinatorResponseData.Coordinator coordinatorOf(
      String group, List<Routes.ToNode> nodes) {
    var answer = new FindCoordinatorResponseData.Coordinator();
    return Coordinator.nodeOf(group, nodes)
        .map(thread.brokers::of)
        .map(it -> answer.setNodeId(it.nodeId()).setHost(it.host()).setPort(it.port()))
        .orElseGet(
            () -> answer.setNodeId(-1).setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
  }

  CompletableFuture<JoinGroupResponseData> join(
      JoinGroupRequestData request, short version, String client) {
    CompletableFuture<JoinGroupResponseData> answer;
    try {
      ClassicGroup.Join join = joinOf(request, version, Membership.shortened(client));
      answer = ask(request.groupId(), group -> group.join(join));
    } catch (Rejection e) {
      answer = refuse(e);
    }
    return answer.exceptionally(it -> ClassicGroup.joinRefusal(errorIn(it)));
  }

  private static ClassicGroup.Join joinOf(
      JoinGroupRequestData request, short version, String client) throws Rejection {
    int session = request.sessionTimeoutMs();
    if (!request.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)) {
      throw new Rejection(
          Errors.INCONSISTENT_GROUP_PROTOCOL,
          "only consumers have groups here: Connect's workers, for one, need a Kafka");
    } else if (session < LEAST_SESSION_MILLIS || session > MOST_SESSION_MILLIS) {
      throw new Rejection(Errors.INVALID_SESSION_TIMEOUT, "a session lasts from 1 s to 30 minutes");
    } else if (request.protocols().size() > MOST_ASSIGNORS) {
      throw new Rejection(
          Errors.INCONSISTENT_GROUP_PROTOCOL,
          "a member may offer " + MOST_ASSIGNORS + " assignors");
    }
    Map<String, byte[]> protocols = new LinkedHashMap<>();
    Set<String> topics = new TreeSet<>();
    for (var protocol : request.protocols()) {
      requireShort(protocol.name());
      protocols.put(protocol.name(), protocol.metadata());
      var subscription = new ConsumerProtocolSubscription();
      KafkaRequest.readEmbedded(protocol.metadata(), subscription);
      subscription.topics().stream().filter(TopicLookup::isValidName).forEach(topics::add);
    }
    requireShort(request.groupInstanceId());
    return new ClassicGroup.Join(
        new Speaker(request.memberId(), request.groupInstanceId(), -1),
        client,
        session,
        request.rebalanceTimeoutMs() > 0 ? request.rebalanceTimeoutMs() : session,
        protocols,
        topics,
        JoinGroupRequest.requiresKnownMemberId(version));
  }

  private static void requireShort(String name) throws Rejection {
    if (name != null && name.length() > Membership.NAME_CHARACTERS) {
      throw new Rejection(
          Errors.POLICY_VIOLATION,
          "a member's, instance's or assignor's name may have "
              + Membership.NAME_CHARACTERS
              + " characters");
    }
  }

  CompletableFuture<SyncGroupResponseData> sync(SyncGroupRequestData request) {
    var speaker =
        new Speaker(request.memberId(), request.groupInstanceId(), request.generationId());
    CompletableFuture<SyncGroupResponseData> answer;
    try {
      Map<String, ClassicGroup.Assignment> given = assignmentsOf(request);
      answer = ask(request.groupId(), group -> group.sync(speaker, given));
    } catch (Rejection e) {
      answer = refuse(e);
    }
    return answer.exceptionally(it -> ClassicGroup.syncRefusal(errorIn(it)));
  }

  private static Map<String, ClassicGroup.Assignment> assignmentsOf(SyncGroupRequestData request)
      throws Rejection {
    Map<String, ClassicGroup.Assignment> given = new HashMap<>();
    Set<String> topics = new TreeSet<>();
    int count = 0;
    for (var each : request.assignments()) {
      var assignment = new ConsumerProtocolAssignment();
      if (each.assignment().length > 0) {
        KafkaRequest.readEmbedded(each.assignment(), assignment);
      }
      List<TopicPartition> partitions =
          assignment.assignedPartitions().stream()
              .filter(it -> TopicLookup.isValidName(it.topic()))
              .flatMap(
                  it ->
                      it.partitions().stream().map(index -> new TopicPartition(it.topic(), index)))
              .toList();
      partitions.forEach(it -> topics.add(it.topic()));
      count += partitions.size();
      if (count > MOST_PARTITIONS || topics.size() > KafkaSession.MAX_TOPICS) {
        throw new Rejection(
            Errors.POLICY_VIOLATION,
            "a group may assign "
                + MOST_PARTITIONS
                + " partitions, of "
                + KafkaSession.MAX_TOPICS
                + " topics");
      }
      given.put(each.memberId(), new ClassicGroup.Assignment(each.assignment(), partitions));
    }
    return given;
  }

  CompletableFuture<HeartbeatResponseData> heartbeat(HeartbeatRequestData request) {
    var speaker =
        new Speaker(request.memberId(), request.groupInstanceId(), request.generationId());
    return ask(request.groupId(), group -> completedFuture(group.classic().heartbeat(speaker)))
        .exceptionally(MemberRequests::errorIn)
        .thenApply(it -> new HeartbeatResponseData().setErrorCode(it.code()));
  }

  CompletableFuture<LeaveGroupResponseData> leave(LeaveGroupRequestData request) {
    return ask(
            request.groupId(), group -> completedFuture(group.classic().leave(request.memberId())))
        .exceptionally(MemberRequests::errorIn)
        .thenApply(it -> new LeaveGroupResponseData().setErrorCode(it.code()));
  }

  CompletableFuture<ConsumerGroupHeartbeatResponseData> heartbeat(
      ConsumerGroupHeartbeatRequestData request, String client) {
    CompletableFuture<ConsumerGroupHeartbeatResponseData> answer;
    try {
      check(request);
      answer =
          ask(request.groupId(), group -> group.heartbeat(request, Membership.shortened(client)));
    } catch (Rejection e) {
      answer = refuse(e);
    }
    return answer.exceptionally(
        it -> ConsumerGroup.refusal(errorIn(it), Rejection.in(it).getMessage()));
  }

  private static void check(ConsumerGroupHeartbeatRequestData request) throws Rejection {
    requireShort(request.memberId());
    requireShort(request.instanceId());
    String assignor = Objects.requireNonNullElse(request.serverAssignor(), Assignors.UNIFORM);
    if (!Objects.requireNonNullElse(request.subscribedTopicRegex(), "").isEmpty()) {
      throw new Rejection(
          Errors.INVALID_REGULAR_EXPRESSION,
          "Braid matches no patterns for a group: name the topics, or set group.protocol=classic");
    } else if (!assignor.equals(Assignors.UNIFORM) && !assignor.equals(Assignors.RANGE)) {
      throw new Rejection(Errors.UNSUPPORTED_ASSIGNOR, "Braid's assignors are uniform and range");
    } else if (request.memberEpoch() == 0 && request.rebalanceTimeoutMs() <= 0) {
      throw new Rejection(Errors.INVALID_REQUEST, "a member that joins needs a rebalance timeout");
    } else if (request.subscribedTopicNames() != null
        && !request.subscribedTopicNames().stream().allMatch(TopicLookup::isValidName)) {
      throw new Rejection(Errors.INVALID_REQUEST, "it subscribes to a name that no topic can have");
    }
  }

  /** It fails unless the member may commit now. */
  CompletableFuture<Group.Permit> permit(
      String group, Speaker speaker, List<Partition> partitions, Optional<GroupClaim> refused) {
    List<TopicPartition> named =
        partitions.stream().map(it -> new TopicPartition(it.topic, it.index)).toList();
    return ask(group, it -> it.permit(speaker, named, refused));
  }

  /** Members that died with their coordinator are expelled only once the group is loaded again. */
  CompletableFuture<Void> wake(String group) {
    return ask(group, _ -> Steps.done()).exceptionally(_ -> null);
  }

  private <T> CompletableFuture<T> ask(
      String group, Function<Group, CompletableFuture<T>> request) {
    if (!TopicLookup.isValidName(group)) {
      return refuse(new Rejection(Errors.INVALID_GROUP_ID, GroupOffsets.NAMES));
    }
    Caller caller = connection.caller();
    long bytes = WAITER_BYTES + HEAP_PER_BYTE * requestBytes;
    caller.workerMemory().charge(bytes); // It may wait on after its connection has closed.
    return coordinator
        .from(thread.host.loop(), () -> coordinator.serve(caller, group, request))
        .whenComplete((_, _) -> caller.workerMemory().release(bytes));
  }

  private <T> CompletableFuture<T> refuse(Rejection rejection) {
    connection.report(rejection.error.name(), rejection.getMessage());
    return failedFuture(rejection);
  }

  private static Errors errorIn(Throwable failure) {
    return Rejection.in(failure).error;
  }
}
