package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.braid.gateway.kafka.Membership.Roster;
import dev.braid.gateway.kafka.Membership.Shape;
import dev.braid.protocol.model.GroupClaim;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.model.PartitionHolder.Member;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps one group's members in the partitions that they read, beside its offsets. So the log that
 * applies a commit knows whether its claim is the latest, and the next coordinator knows who is
 * there. A future that fails does so with a {@link Rejection}.
 */
final class GroupStore {
  private static final int PARTITION_BYTES = 64;

  /** So many of the largest holders fit in a request. */
  private static final int PARTITIONS_OF_A_CALL = 256;

  /** Of a topic's copy, as this coordinator found it. */
  private static final class Topic {
    final String name;
    final Result.Copy copy;

    /** The indexes of the partitions, by the calls to their logs. */
    final Collection<List<Integer>> logs;

    long highestRead;
    boolean retains;

    Topic(String name, Result.Copy copy) {
      this.name = name;
      this.copy = copy;
      this.logs =
          IntStream.range(0, copy.lanes().size())
              .boxed()
              .collect(
                  Collectors.groupingBy(
                      it -> List.of(Ids.logOf(copy.lanes().get(it)), it / PARTITIONS_OF_A_CALL)))
              .values();
    }

    int group() {
      return copy.group().orElseThrow().id();
    }

    List<Long> lanesOf(List<Integer> log) {
      return log.stream().map(copy.lanes()::get).toList();
    }

    Operation.OnPartitions fetchOf(List<Integer> log) {
      List<Long> lanes = lanesOf(log);
      return new Operation.FetchHolders(lanes.getFirst(), copy.topic().id(), group(), lanes);
    }
  }

  /** What the last coordinator left. */
  record Found(Roster roster, boolean isWhole) {}

  private final Group group;
  private final Loop loop;
  private final Copies copies;
  private final LeaderCalls leaders;
  private final Map<String, Topic> topics = new TreeMap<>();
  private GroupClaim claim;

  /** The topics that are under that claim. */
  private Set<String> claimed = Set.of();

  private Roster roster = Roster.EMPTY;
  private boolean isUnsaved;
  private CompletableFuture<Void> writes = Steps.done();
  private CompletableFuture<Void> lookups = Steps.done();

  GroupStore(Group group, PortThread thread) {
    this.group = group;
    this.loop = thread.host.loop();
    this.copies = new Copies(group, thread);
    this.leaders = new LeaderCalls(group, thread);
    this.claim = new GroupClaim(thread.host.random().nextLong(), 0);
  }

  GroupClaim claim() {
    return claim;
  }

  Set<String> claimed() {
    return claimed;
  }

  boolean isEmpty() {
    return topics.isEmpty();
  }

  /** No member of an earlier coordinator had a higher epoch, in the topics that are known. */
  int epochFloor() {
    return (int) (Math.max(highestRead(), claim.serial()) % (Integer.MAX_VALUE / 2));
  }

  private long highestRead() {
    return topics.values().stream().mapToLong(it -> it.highestRead).max().orElse(0);
  }

  boolean knows(String topic) {
    return topics.containsKey(topic);
  }

  Shape shapeOf(String name) {
    Topic topic = topics.get(name);
    return topic == null
        ? null
        : new Shape(Copies.idOf(topic.copy.topic()), topic.copy.lanes().size());
  }

  long bytes() {
    return topics.values().stream()
        .mapToLong(it -> PARTITION_BYTES * (it.copy.lanes().size() + 16L))
        .sum();
  }

  /** Reads every copy that has a group of this name, and that the principal may read as that. */
  CompletableFuture<Found> load() {
    Map<TopicPartition, PartitionHolder> held = new HashMap<>();
    return copies
        .listAll()
        .thenCompose(
            view ->
                Steps.inTurn(
                    Copies.withGroup(view, group.name), it -> load(Copies.nameOf(it), held)))
        .thenApply(_ -> foundIn(held));
  }

  private CompletableFuture<Void> load(String name, Map<TopicPartition, PartitionHolder> held) {
    return describe(name)
        .thenCompose(
            found -> {
              if (found.copy() == null || !isReadable(found.copy())) {
                return Steps.done();
              }
              Topic topic = new Topic(name, found.copy());
              return read(topic)
                  .thenAccept(
                      own -> {
                        if (!own.isEmpty()) {
                          topics.put(name, topic);
                          held.putAll(own);
                        }
                      })
                  .exceptionallyCompose( // Workers have it, and a member that asks will be told.
                      it ->
                          Rejection.in(it).error == Errors.POLICY_VIOLATION
                              ? Steps.done()
                              : failedFuture(it));
            });
  }

  private static boolean isReadable(Result.Copy copy) {
    return copy.group().filter(it -> !it.isOvertaken()).isPresent();
  }

  private Found foundIn(Map<TopicPartition, PartitionHolder> held) {
    Map<TopicPartition, Member> holders = new HashMap<>();
    held.forEach((partition, it) -> holders.put(partition, it.member().orElseThrow()));
    boolean isWhole =
        held.values().stream().map(PartitionHolder::claim).distinct().count() == 1
            && holders.values().stream().allMatch(it -> it.partitions() == held.size());
    holders.values().removeIf(it -> it.id().isEmpty());
    if (holders.values().stream().map(Member::classic).distinct().count() > 1) {
      holders.clear(); // The first write under another protocol was cut short.
    }
    return new Found(new Roster(Set.copyOf(topics.keySet()), holders), isWhole);
  }

  private CompletableFuture<Copies.Found> describe(String name) {
    return copies.find(name, group.name).whenComplete((_, _) -> copies.forget(name, group.name));
  }

  /** Gives the holders that are this principal's members. */
  private CompletableFuture<Map<TopicPartition, PartitionHolder>> read(Topic topic) {
    Map<TopicPartition, PartitionHolder> own = new HashMap<>();
    return Steps.together(
            topic.logs,
            log ->
                ask(topic.fetchOf(log), Result.Holders.class)
                    .thenAccept(
                        answer -> {
                          for (int i = 0; i < log.size(); i++) {
                            var partition = new TopicPartition(topic.name, log.get(i));
                            learn(topic, answer.holders().get(i))
                                .ifPresent(it -> own.put(partition, it));
                          }
                        }))
        .thenApply(_ -> own);
  }

  private Optional<PartitionHolder> learn(Topic topic, Optional<PartitionHolder> holder) {
    topic.retains |= holder.map(PartitionHolder::retains).orElse(true);
    topic.highestRead =
        Math.max(topic.highestRead, holder.map(it -> it.claim().serial()).orElse(0L));
    return holder.filter(
        it ->
            it.member()
                .filter(member -> member.principal().equals(group.caller().principal()))
                .isPresent());
  }

  /** Makes the group in each topic that has a copy. It fails if the group cannot read one. */
  CompletableFuture<Void> prepare(Set<String> names) {
    if (topics.keySet().containsAll(names)) {
      return Steps.done();
    }
    CompletableFuture<Void> own =
        lookups.thenCompose(
            _ -> Steps.inTurn(names, it -> knows(it) ? Steps.done() : prepare(it, false)));
    lookups = own.exceptionally(_ -> null);
    return own;
  }

  private CompletableFuture<Void> prepare(String name, boolean wasMadeNow) {
    return describe(name)
        .thenCompose(
            found -> {
              if (found.error() == Errors.GROUP_AUTHORIZATION_FAILED) {
                return refusal(found.error(), "its principal may not read " + name + " in it");
              } else if (found.copy() == null) {
                return Steps.done(); // Its client learns why from the metadata.
              } else if (found.copy().group().isEmpty()) {
                return copies
                    .ensureGroup(found.copy(), group.name)
                    .thenCompose(
                        it ->
                            it instanceof Result.Failed || wasMadeNow
                                ? refusalOf(it)
                                : prepare(name, true));
              } else if (!isReadable(found.copy())) {
                return refusal(
                    Errors.POLICY_VIOLATION, found.copy().group().get().overtakenMessage());
              }
              Topic topic = new Topic(name, found.copy());
              return read(topic).thenCompose(own -> add(topic, own, wasMadeNow));
            });
  }

  private CompletableFuture<Void> add(
      Topic topic, Map<TopicPartition, PartitionHolder> own, boolean wasMadeNow) {
    if (group.hasARivalIn(topic.name)) {
      return refusal(
          Errors.GROUP_AUTHORIZATION_FAILED,
          "another principal's members read " + topic.name + " in it");
    } else if (!own.isEmpty()) {
      group.close(Errors.NOT_COORDINATOR); // They are another coordinator's.
      return new CompletableFuture<>();
    }
    topic.retains &= !wasMadeNow;
    topics.put(topic.name, topic);
    return Steps.done();
  }

  /** Rosters that come during a write share the next. If one fails, the group closes. */
  CompletableFuture<Void> save(Roster next) {
    roster = next;
    if (!isUnsaved) {
      isUnsaved = true;
      writes = writes.thenCompose(_ -> write()).exceptionallyCompose(group::fail);
    }
    return writes;
  }

  CompletableFuture<Void> saved() {
    return writes;
  }

  /** Ends at a moment when no write is under way. */
  CompletableFuture<Void> settled() {
    return writes.isDone() ? writes : writes.thenCompose(_ -> settled());
  }

  /** From its first commit, a group holds retention in all of the topic's partitions. */
  void retain(Set<String> names) {
    for (String name : names) {
      if (claimed.contains(name) && !topics.get(name).retains) {
        topics.get(name).retains = true;
        var _ = save(roster);
      }
    }
  }

  private CompletableFuture<Void> write() {
    isUnsaved = false;
    Roster written = roster;
    Set<String> assigned =
        written.holders().keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
    return prepare(assigned).thenCompose(_ -> write(written));
  }

  private CompletableFuture<Void> write(Roster written) {
    List<Topic> all = List.copyOf(topics.values());
    Set<String> live = new HashSet<>(written.topics());
    live.retainAll(topics.keySet());
    int count = live.stream().mapToInt(it -> topics.get(it).copy.lanes().size()).sum();
    int epoch = written.holders().values().stream().mapToInt(Member::epoch).max().orElse(0);
    claim =
        new GroupClaim(
            claim.coordinator(), Math.max(epoch, 1 + Math.max(highestRead(), claim.serial())));
    List<Operation.OnPartitions> calls = new ArrayList<>();
    for (Topic topic : all) {
      for (List<Integer> log : topic.logs) {
        List<PartitionHolder> holders = new ArrayList<>();
        for (int index : log) {
          Member member = written.holders().get(new TopicPartition(topic.name, index));
          holders.add(
              new PartitionHolder(
                  claim,
                  topic.retains,
                  live.contains(topic.name)
                      ? Optional.of(signed(member, count))
                      : Optional.empty()));
        }
        List<Long> lanes = topic.lanesOf(log);
        calls.add(
            new Operation.ClaimPartitions(
                lanes.getFirst(),
                topic.copy.topic().id(),
                topic.group(),
                lanes,
                holders,
                topic.highestRead));
      }
    }
    return Steps.together(calls, it -> ask(it, Result.Written.class).thenAccept(_ -> {}))
        .thenRun(
            () -> {
              claimed = Set.copyOf(live);
              Set<String> wanted = group.topics();
              all.stream()
                  .map(it -> it.name)
                  .filter(it -> !live.contains(it) && !wanted.contains(it))
                  .forEach(topics::remove);
            });
  }

  private Member signed(Member it, int count) {
    String principal = group.caller().principal();
    return it == null
        ? new Member(principal, "", "", "", false, "", 0, 0, 0, count)
        : new Member(
            principal,
            it.id(),
            it.instance(),
            it.client(),
            it.classic(),
            it.protocol(),
            it.epoch(),
            it.sessionMillis(),
            it.rebalanceMillis(),
            count);
  }

  /**
   * Asks each log whether the claim still stands, and closes the group if one says that it does
   * not. It gives false if none has answered.
   */
  CompletableFuture<Boolean> verify() {
    GroupClaim expected = claim;
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    for (String name : writes.isDone() ? claimed : Set.<String>of()) {
      Topic topic = topics.get(name);
      for (List<Integer> log : topic.logs) {
        answers.add(
            leaders
                .askLeader(topic.fetchOf(log.subList(0, 1)))
                .thenApply(it -> confirms(it, expected)));
      }
    }
    return Steps.together(answers, it -> it.thenAccept(_ -> {}))
        .thenApply(_ -> answers.isEmpty() || answers.stream().anyMatch(CompletableFuture::join));
  }

  private boolean confirms(Result result, GroupClaim expected) {
    boolean isLost =
        result instanceof Result.Holders(List<Optional<PartitionHolder>> holders)
            ? holders.getFirst().filter(it -> it.claim().equals(expected)).isEmpty()
            : !mayPass(result);
    if (isLost && expected.equals(claim)) {
      group.close(Errors.NOT_COORDINATOR);
    }
    return result instanceof Result.Holders;
  }

  private <T extends Result> CompletableFuture<T> ask(Operation.OnPartitions call, Class<T> type) {
    return ask(call, type, loop.nanos() + GroupOffsets.PATIENCE_NANOS);
  }

  private <T extends Result> CompletableFuture<T> ask(
      Operation.OnPartitions call, Class<T> type, long deadline) {
    return leaders
        .askLeader(call)
        .thenCompose(
            result -> {
              if (type.isInstance(result)) {
                return completedFuture(type.cast(result));
              }
              return mayPass(result) && loop.nanos() - deadline < 0
                  ? Steps.pause(group, loop, GroupOffsets.RETRY_NANOS)
                      .thenCompose(_ -> ask(call, type, deadline))
                  : refusalOf(result);
            });
  }

  private static boolean mayPass(Result result) {
    return result instanceof Result.Redirect
        || (result instanceof Result.Failed(Problem it) && it.code() == Problem.Code.UNAVAILABLE);
  }

  private static <T> CompletableFuture<T> refusalOf(Result result) {
    if (result instanceof Result.Failed(Problem it)) {
      return refusal(
          it.code() == Problem.Code.INVALID
              ? Errors.POLICY_VIOLATION
              : Errors.COORDINATOR_NOT_AVAILABLE,
          it.message());
    }
    return refusal(
        Errors.NOT_COORDINATOR, "another node has taken it over, or its logs are moving");
  }

  private static <T> CompletableFuture<T> refusal(Errors error, String why) {
    return failedFuture(new Rejection(error, why));
  }

  void close() {
    leaders.close();
  }
}
