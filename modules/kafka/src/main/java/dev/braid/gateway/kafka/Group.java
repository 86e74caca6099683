package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.braid.gateway.Caller;
import dev.braid.gateway.kafka.Membership.Roster;
import dev.braid.gateway.kafka.Membership.Speaker;
import dev.braid.protocol.model.GroupClaim;
import dev.braid.protocol.port.Clock;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * One principal's Kafka group, for as long as this node coordinates it. At any doubt it closes, and
 * its members' next requests load it again, here or elsewhere.
 */
final class Group implements Asker, Membership.Context {
  /** Of all its members' subscriptions and assignments, which its leader is sent in one answer. */
  private static final long MOST_BYTES = 32 << 20;

  private static final String NO_MEMORY = "it, or its principal, has no memory left";
  private static final int GROUP_BYTES = 8 << 10;
  private static final long CHECK_NANOS = 2 * Clock.SECOND;

  /** If no log has confirmed its claim for so long, another node may have its partitions. */
  private static final long DOUBT_NANOS = 10 * Clock.SECOND;

  /** Lets a member commit to these topics. */
  record Permit(GroupClaim claim, Set<String> topics) {}

  final String name;

  private final Coordinator coordinator;
  private final PortThread thread;
  private final Caller caller;
  private final GroupStore store;

  /** Each is of a connection that is waiting, or was when it sent it. */
  private final Set<CompletableFuture<?>> requests = new LinkedHashSet<>();

  private CompletableFuture<Void> loading = new CompletableFuture<>();
  private Membership<?> membership;
  private long chargedBytes;
  private long countedBytes;
  private long checkedAt;
  private long confirmedAt;
  private boolean isChecking;
  private boolean isClosed;

  Group(Coordinator coordinator, PortThread thread, Caller caller, String name) {
    this.coordinator = coordinator;
    this.thread = thread;
    this.caller = caller;
    this.name = name;
    this.store = new GroupStore(this, thread);
    this.membership = new ClassicGroup(this);
    charge(GROUP_BYTES);
  }

  /** Reading the copies brings this node's view up to date, so it then looks again. */
  void load() {
    loading =
        coordinator
            .requireHere(name)
            .thenCompose(_ -> store.load())
            .thenCompose(found -> coordinator.requireHere(name).thenCompose(_ -> takeOver(found)))
            .exceptionallyCompose(this::fail);
  }

  /** Its write fences the last coordinator, before this one answers anybody. */
  private CompletableFuture<Void> takeOver(GroupStore.Found found) {
    Roster roster = found.roster();
    if (roster.holders().values().stream().anyMatch(it -> !it.classic())) {
      membership = new ConsumerGroup(this, 0);
    }
    membership.recover(roster, found.isWhole());
    checkedAt = nanos();
    confirmedAt = checkedAt;
    return save(roster.holders().isEmpty() ? Roster.EMPTY : roster);
  }

  /** It fails with a {@link Rejection} if the group closes first. */
  <T> CompletableFuture<T> serve(Function<Group, CompletableFuture<T>> request) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    requests.add(answer);
    var _ =
        loading
            .thenCompose(_ -> isClosed ? new CompletableFuture<T>() : request.apply(this))
            .whenComplete(
                (value, failure) -> {
                  requests.remove(answer);
                  if (failure == null) {
                    answer.complete(value);
                  } else {
                    answer.completeExceptionally(reported(failure));
                  }
                });
    return answer;
  }

  CompletableFuture<JoinGroupResponseData> join(ClassicGroup.Join join) {
    long bytes = ClassicGroup.bytesOf(join.protocols());
    return admit(join.topics(), bytes, join.speaker().id())
        .thenCompose(
            _ -> {
              if (membership instanceof ConsumerGroup && membership.isEmpty()) {
                membership = new ClassicGroup(this);
              }
              return membership instanceof ClassicGroup classic
                  ? counted(classic.join(join))
                  : refusal(
                      Errors.INCONSISTENT_GROUP_PROTOCOL,
                      "its members use group.protocol=consumer");
            });
  }

  CompletableFuture<SyncGroupResponseData> sync(
      Speaker speaker, Map<String, ClassicGroup.Assignment> given) {
    long more =
        -membership.members.values().stream()
            .mapToLong(it -> Membership.bytesOf(Set.of(), it.held.size()))
            .sum();
    for (ClassicGroup.Assignment it : given.values()) {
      more += it.bytes().length + Membership.bytesOf(Set.of(), it.partitions().size());
    }
    return given.isEmpty() || hasRoomFor(more)
        ? counted(classic().sync(speaker, given))
        : refusal(Errors.GROUP_MAX_SIZE_REACHED, NO_MEMORY);
  }

  /** One with no members, if they use the other protocol. */
  ClassicGroup classic() {
    return membership instanceof ClassicGroup it ? it : new ClassicGroup(this);
  }

  CompletableFuture<ConsumerGroupHeartbeatResponseData> heartbeat(
      ConsumerGroupHeartbeatRequestData request, String client) {
    List<String> topics = request.memberEpoch() < 0 ? null : request.subscribedTopicNames();
    boolean isRoutine = topics == null && request.memberEpoch() != 0;
    return (isRoutine
            ? Steps.done()
            : admit(topics == null ? Set.of() : Set.copyOf(topics), 0, request.memberId()))
        .thenCompose(
            _ -> {
              if (membership instanceof ClassicGroup && membership.isEmpty()) {
                // A member may come back under its ID, and must not be given an epoch again.
                membership = new ConsumerGroup(this, store.epochFloor());
              }
              if (membership instanceof ConsumerGroup it) {
                return isRoutine
                    ? it.heartbeat(request, client)
                    : counted(it.heartbeat(request, client));
              }
              return request.memberEpoch() == 0
                  ? refusal(Errors.GROUP_ID_NOT_FOUND, "its members use group.protocol=classic")
                  : refusal(Errors.UNKNOWN_MEMBER_ID, "the member has been expelled");
            });
  }

  /** A member that is here already may always join again as it was. */
  private CompletableFuture<Void> admit(Set<String> topics, long bytes, String id) {
    Set<String> all = new HashSet<>(topics());
    all.addAll(topics);
    Membership.Member known = membership.members.get(id);
    long more = bytes + Membership.bytesOf(topics, 0) - (known == null ? 0 : known.bytes());
    if (all.size() > KafkaSession.MAX_TOPICS) {
      return refusal(
          Errors.GROUP_MAX_SIZE_REACHED, "it may read " + KafkaSession.MAX_TOPICS + " topics");
    } else if (more > 0 && !hasRoomFor(more)) {
      return refusal(Errors.GROUP_MAX_SIZE_REACHED, NO_MEMORY);
    }
    return store.prepare(topics);
  }

  /** It leaves room for the requests of the members that are here. */
  private boolean hasRoomFor(long bytes) {
    return countedBytes + bytes <= MOST_BYTES
        && caller.workerMemory().hasRoomFor(bytes + 2L * RequestReader.MAX_BYTES);
  }

  private <T> T counted(T answer) {
    long bytes = membership.bytes() + store.bytes();
    charge(bytes - countedBytes);
    countedBytes = bytes;
    return answer;
  }

  /**
   * Fails unless the member may commit now.
   *
   * @param refused a claim that a log has just refused
   */
  CompletableFuture<Permit> permit(
      Speaker speaker, List<TopicPartition> partitions, Optional<GroupClaim> refused) {
    if (membership.mayCommit(speaker, partitions) == Errors.NONE) {
      store.retain(partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet()));
    }
    return store
        .settled()
        .thenCompose(
            _ -> {
              Errors error = membership.mayCommit(speaker, partitions);
              if (refused.filter(store.claim()::equals).isPresent()) {
                close(Errors.NOT_COORDINATOR);
                error = Errors.NOT_COORDINATOR;
              }
              return error == Errors.NONE
                  ? completedFuture(new Permit(store.claim(), store.claimed()))
                  : failedFuture(new Rejection(error, ""));
            });
  }

  void tick() {
    if (!loading.isDone()) {
      return;
    }
    membership.tick();
    counted(null);
    if (membership.isEmpty() && requests.isEmpty() && saved().isDone()) {
      if (store.isEmpty()) {
        close(Errors.COORDINATOR_NOT_AVAILABLE);
      } else {
        var _ = save(Roster.EMPTY);
      }
    } else if (!isChecking && nanos() - checkedAt > CHECK_NANOS) {
      check();
    }
  }

  private void check() {
    isChecking = true;
    var _ =
        store
            .verify()
            .thenCompose(
                isConfirmed -> {
                  confirmedAt = isConfirmed ? nanos() : confirmedAt;
                  if (nanos() - confirmedAt > DOUBT_NANOS) {
                    refuse("none of its logs answers");
                  }
                  return membership instanceof ConsumerGroup it
                      ? store.prepare(topics()).whenComplete((_, _) -> it.onTopicsLookedUp())
                      : Steps.done();
                })
            .whenComplete(
                (_, _) -> {
                  isChecking = false;
                  checkedAt = nanos();
                });
  }

  Membership<?> membership() {
    return membership;
  }

  /** Those to which its members subscribe. */
  Set<String> topics() {
    return membership.topics();
  }

  boolean reads(String topic) {
    return store.knows(topic);
  }

  boolean hasARivalIn(String topic) {
    return coordinator.named(name).stream().anyMatch(it -> it != this && it.reads(topic));
  }

  @Override
  public long nanos() {
    return thread.host.loop().nanos();
  }

  @Override
  public String newId() {
    return UUID.randomUUID().toString();
  }

  @Override
  public Membership.Shape shapeOf(String topic) {
    return store.shapeOf(topic);
  }

  @Override
  public CompletableFuture<Void> save(Roster roster) {
    return store.save(roster);
  }

  @Override
  public CompletableFuture<Void> saved() {
    return store.saved();
  }

  @Override
  public Caller caller() {
    return caller;
  }

  @Override
  public void charge(long bytes) {
    if (!isClosed) {
      chargedBytes += bytes;
      caller.workerMemory().charge(bytes);
    }
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void report(String code, String reason) {
    thread.onRefused("group " + name, code, reason);
  }

  @Override
  public void refuse(String reason) {
    var _ = fail(new Rejection(Errors.COORDINATOR_NOT_AVAILABLE, reason));
  }

  private static <T> CompletableFuture<T> refusal(Errors error, String why) {
    return failedFuture(new Rejection(error, why));
  }

  /** One with no text is part of the protocol, and no news to an operator. */
  private Rejection reported(Throwable failure) {
    Rejection rejection = Rejection.in(failure);
    if (!rejection.getMessage().isEmpty() && !isClosed) {
      report(rejection.error.name(), rejection.getMessage());
    }
    return rejection;
  }

  /** Closes the group, and never ends. */
  <T> CompletableFuture<T> fail(Throwable failure) {
    close(reported(failure).error);
    return new CompletableFuture<>();
  }

  /** It writes nothing, so the next coordinator finds the members. */
  void close(Errors error) {
    if (!isClosed) {
      charge(-chargedBytes);
      isClosed = true;
      coordinator.remove(this);
      store.close();
      List.copyOf(requests).forEach(it -> it.completeExceptionally(new Rejection(error, "")));
    }
  }
}
