package dev.braid.gateway.kafka;

import dev.braid.gateway.kafka.Membership.Speaker;
import dev.braid.protocol.model.GroupClaim;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/**
 * Answers one consumer's OffsetCommit and OffsetFetch. Its group is one of the copy's, and each
 * offset is that group's cursor in the partition's own log.
 */
final class GroupOffsets {
  /** It outlasts a change of leader, since librdkafka retries only twice. */
  static final long PATIENCE_NANOS = 5 * Clock.SECOND;

  static final long RETRY_NANOS = 100 * Clock.MILLISECOND;

  /** Of a partition that is to be tried again, here or by the client. */
  private static final Errors AGAIN = Errors.COORDINATOR_NOT_AVAILABLE;

  /** Clients retry this on the same connection. */
  private static final Errors SEND_AGAIN = Errors.COORDINATOR_LOAD_IN_PROGRESS;

  static final String NAMES = "a group's name has letters, digits, '.', '-' and '_'";

  private final KafkaConnection connection;
  private final Loop loop;
  private final Copies copies;
  private final LeaderCalls leaders;
  private final MemberRequests members;
  private final SeenGrants seen;
  private final FirstCommits firstCommits;

  // Of the request in hand.
  private final Map<String, CompletableFuture<Result>> creations = new HashMap<>();
  private String group = "";
  private long deadline;
  private Speaker speaker;

  /** The last that a log has refused. */
  private Optional<GroupClaim> refused = Optional.empty();

  GroupOffsets(
      KafkaConnection connection,
      PortThread thread,
      Copies copies,
      LeaderCalls leaders,
      MemberRequests members) {
    this.members = members;
    this.connection = connection;
    this.loop = thread.host.loop();
    this.copies = copies;
    this.leaders = leaders;
    this.firstCommits = new FirstCommits(leaders, thread.host.random().nextLong());
    this.seen = new SeenGrants(connection);
  }

  CompletableFuture<OffsetCommitResponseData> commit(OffsetCommitRequestData request) {
    List<Partition> all = new ArrayList<>();
    for (var topic : request.topics()) {
      for (var asked : topic.partitions()) {
        var partition =
            new Partition(topic.name(), asked.partitionIndex(), asked.committedOffset());
        partition.note = Objects.requireNonNullElse(asked.committedMetadata(), "");
        if (partition.note.length() > GroupOffset.NOTE_CHARACTERS) {
          partition.error = Errors.OFFSET_METADATA_TOO_LARGE;
        }
        all.add(partition);
      }
    }
    speaker =
        new Speaker(
            request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
    refused = Optional.empty();
    return run(request.groupId(), all, this::commit)
        .thenApply(_ -> new OffsetCommitResponseData().setTopics(outcomesOf(all)));
  }

  private static List<OffsetCommitResponseTopic> outcomesOf(List<Partition> all) {
    if (all.stream().anyMatch(it -> it.error == SEND_AGAIN)) { // librdkafka retries all or none.
      all.stream().filter(Partition::isSound).forEach(it -> it.error = SEND_AGAIN);
    }
    return Partition.byTopic(
        all,
        it ->
            new OffsetCommitResponsePartition()
                .setPartitionIndex(it.index)
                .setErrorCode(it.error.code()),
        (name, each) -> new OffsetCommitResponseTopic().setName(name).setPartitions(each));
  }

  /** Takes a step for each log's partitions, until none needs another or the time is up. */
  private CompletableFuture<Void> run(
      String name, List<Partition> all, Function<List<Partition>, CompletableFuture<Void>> step) {
    group = name;
    deadline = loop.nanos() + PATIENCE_NANOS;
    if (!TopicLookup.isValidName(name)) {
      refuse(all, Errors.INVALID_GROUP_ID, NAMES);
    }
    return attempt(all.stream().filter(Partition::isSound).toList(), step);
  }

  private CompletableFuture<Void> attempt(
      List<Partition> some, Function<List<Partition>, CompletableFuture<Void>> step) {
    return copies
        .locate(some, group)
        .thenCompose(logs -> Steps.together(logs, log -> unlessOvertaken(log, step)))
        .thenCompose(
            _ -> {
              List<Partition> left = some.stream().filter(it -> it.error == AGAIN).toList();
              return left.isEmpty() || loop.nanos() >= deadline
                  ? Steps.done()
                  : Steps.pause(connection, loop, RETRY_NANOS)
                      .thenCompose(_ -> attempt(left, step));
            });
  }

  /** To say that it has no offset would send the consumer on past its gap. */
  private CompletableFuture<Void> unlessOvertaken(
      List<Partition> log, Function<List<Partition>, CompletableFuture<Void>> step) {
    GroupInfo overtaken = log.getFirst().copy.group().filter(GroupInfo::isOvertaken).orElse(null);
    if (overtaken == null) {
      return step.apply(log);
    }
    copies.forget(log.getFirst().topic, group);
    refuse(log, Errors.POLICY_VIOLATION, overtaken.overtakenMessage());
    return Steps.done();
  }

  private CompletableFuture<Void> commit(List<Partition> log) {
    Partition first = log.getFirst();
    if (log.stream().anyMatch(it -> it.laneOffset() < 0)) {
      refuse(log, Errors.POLICY_VIOLATION, "an offset is not of this copy of " + first.topic);
      return Steps.done();
    } else if (speaker.epoch() < 0) {
      return first.copy.group().isEmpty() ? create(log) : commitAsNoMember(log);
    }
    return members
        .permit(group, speaker, log, refused)
        .thenCompose(permit -> commitAsMember(log, permit))
        .exceptionally(
            failure -> {
              log.forEach(it -> it.error = Rejection.in(failure).error);
              return null;
            });
  }

  private CompletableFuture<Void> commitAsNoMember(List<Partition> log) {
    return firstCommits
        .retain(log.getFirst())
        .thenCompose(
            result ->
                result instanceof Result.Written
                    ? commit(log, Optional.empty())
                    : onUncommitted(log, Optional.empty(), result));
  }

  private CompletableFuture<Void> commitAsMember(List<Partition> log, Group.Permit permit) {
    Partition first = log.getFirst();
    if (!permit.topics().contains(first.topic)) {
      refuse(
          log,
          Errors.POLICY_VIOLATION,
          "a member commits to " + first.topic + ", which none reads");
    } else if (first.copy.group().isEmpty()) {
      copies.forget(first.topic, group); // Its coordinator has made it since.
      log.forEach(it -> it.error = AGAIN);
    } else {
      return commit(log, Optional.of(permit.claim()));
    }
    return Steps.done();
  }

  private CompletableFuture<Void> commit(List<Partition> log, Optional<GroupClaim> claim) {
    return send(log, List.of(), claim).thenCompose(result -> commitIfCurrent(log, claim, result));
  }

  /** A member asks its coordinator again, which may have made another claim meanwhile. */
  private CompletableFuture<Void> onUncommitted(
      List<Partition> log, Optional<GroupClaim> claim, Result result) {
    if (result instanceof Result.Fenced && claim.isEmpty()) {
      refuse(log, Errors.UNKNOWN_MEMBER_ID, "only its members may commit, while it has any");
      return members.wake(group);
    }
    refused = result instanceof Result.Fenced ? claim : refused;
    onFailure(log, result);
    return Steps.done();
  }

  /**
   * If the group has moved since this connection last knew, the request may be one that its client
   * gave up long ago. Only a client that is still there will send it again.
   */
  private CompletableFuture<Void> commitIfCurrent(
      List<Partition> log, Optional<GroupClaim> claim, Result asked) {
    int id = groupOf(log.getFirst());
    if (!(asked instanceof Result.Offsets(List<GroupOffset> now)) || loop.nanos() >= deadline) {
      return onUncommitted(log, claim, asked);
    } else if (!seen.areUnchanged(id, now)) {
      log.forEach(it -> it.error = SEND_AGAIN);
      seen.show(id, now);
      return Steps.done();
    }
    return send(log, now, claim)
        .thenCompose(
            result ->
                result instanceof Result.Written
                    ? send(log, List.of(), claim).thenAccept(after -> learn(id, after))
                    : onUncommitted(log, claim, result));
  }

  /** Of any request. */
  void onAnswer() {
    seen.onAnswer();
  }

  private void learn(int id, Result result) {
    if (result instanceof Result.Offsets(List<GroupOffset> now)) {
      seen.learn(id, now);
    }
  }

  /** With no grants it changes nothing, and is answered with the current ones. */
  private CompletableFuture<Result> send(
      List<Partition> log, List<GroupOffset> current, Optional<GroupClaim> claim) {
    List<GroupOffset> offsets = new ArrayList<>();
    for (Partition it : log) {
      long grant = current.isEmpty() ? 0 : current.get(offsets.size()).grant();
      offsets.add(new GroupOffset(it.lane(), grant, it.laneOffset(), it.note));
    }
    Partition first = log.getFirst();
    return leaders.askLeader(
        new Operation.CommitOffsets(first.lane(), first.topicId(), groupOf(first), offsets, claim));
  }

  private static int groupOf(Partition partition) {
    return partition.copy.group().orElseThrow().id();
  }

  /** The logs of one topic share one call. */
  private CompletableFuture<Void> create(List<Partition> log) {
    Partition first = log.getFirst();
    CompletableFuture<Result> created =
        creations.computeIfAbsent(
            first.copy.topic().name(), _ -> copies.ensureGroup(first.copy, group));
    return created.thenAccept(
        result -> {
          creations.remove(first.copy.topic().name());
          onFailure(log, result); // Even if it is done, its ID has yet to be learned.
        });
  }

  private void onFailure(List<Partition> log, Result result) {
    copies.forget(log.getFirst().topic, group);
    if (result instanceof Result.Failed(Problem it) && it.code() == Problem.Code.INVALID) {
      refuse(log, Errors.POLICY_VIOLATION, it.message());
    } else {
      log.forEach(it -> it.error = AGAIN);
    }
  }

  private void refuse(List<Partition> partitions, Errors error, String why) {
    partitions.forEach(it -> it.error = error);
    connection.report(error.name(), "in group " + group.replaceAll("\\p{Cntrl}", " ") + ", " + why);
  }

  CompletableFuture<OffsetFetchResponseData> fetch(OffsetFetchRequest request) {
    List<OffsetFetchResponseGroup> answers = new ArrayList<>();
    return Steps.inTurn(request.groups(), asked -> fetch(asked).thenAccept(answers::add))
        .thenApply(_ -> new OffsetFetchResponse.Builder(answers).build(request.version()).data());
  }

  private CompletableFuture<OffsetFetchResponseGroup> fetch(OffsetFetchRequestGroup asked) {
    return partitionsOf(asked)
        .thenCompose(
            all -> {
              // The group may have been made, or sought, since this connection last asked.
              all.forEach(it -> copies.forget(it.topic, asked.groupId()));
              return run(asked.groupId(), all, this::fetch).thenApply(_ -> answerOf(asked, all));
            });
  }

  private CompletableFuture<List<Partition>> partitionsOf(OffsetFetchRequestGroup asked) {
    List<Partition> all = new ArrayList<>();
    if (asked.topics() != null) {
      for (var topic : asked.topics()) {
        topic.partitionIndexes().forEach(it -> all.add(unknown(topic.name(), it)));
      }
      return CompletableFuture.completedFuture(all);
    }
    return copies
        .listAll()
        .thenApply(
            view -> {
              for (TopicInfo copy : Copies.withGroup(view, asked.groupId())) {
                IntStream.range(0, copy.startingLanes())
                    .forEach(it -> all.add(unknown(Copies.nameOf(copy), it)));
              }
              return all;
            });
  }

  private static Partition unknown(String topic, int index) {
    return new Partition(topic, index, GroupOffset.NONE);
  }

  private CompletableFuture<Void> fetch(List<Partition> log) {
    Partition first = log.getFirst();
    if (first.copy.group().isEmpty()) {
      return Steps.done();
    }
    var fetch =
        new Operation.FetchOffsets(
            first.lane(), first.topicId(), groupOf(first), Partition.lanesOf(log));
    return leaders
        .askLeader(fetch)
        .thenAccept(
            result -> {
              if (result instanceof Result.Offsets(List<GroupOffset> found)) {
                seen.show(groupOf(first), found);
                for (int i = 0; i < log.size(); i++) {
                  log.get(i).offset = log.get(i).shown(found.get(i).offset());
                  log.get(i).note = found.get(i).note();
                }
              } else {
                onFailure(log, result);
              }
            });
  }

  /** Clients retry, or report a denial, only if that is the whole group's error. */
  private static OffsetFetchResponseGroup answerOf(
      OffsetFetchRequestGroup asked, List<Partition> all) {
    Errors whole =
        all.stream()
            .map(it -> it.error)
            .filter(it -> it == AGAIN || it == Errors.GROUP_AUTHORIZATION_FAILED)
            .findAny()
            .orElse(Errors.NONE);
    all.removeIf(it -> asked.topics() == null && it.isSound() && it.offset == GroupOffset.NONE);
    return new OffsetFetchResponseGroup()
        .setGroupId(asked.groupId())
        .setErrorCode(whole.code())
        .setTopics(
            Partition.byTopic(
                all,
                it ->
                    new OffsetFetchResponsePartitions()
                        .setPartitionIndex(it.index)
                        .setCommittedOffset(it.offset)
                        .setMetadata(it.note)
                        .setErrorCode(it.error.code()),
                (name, each) -> new OffsetFetchResponseTopics().setName(name).setPartitions(each)));
  }
}
