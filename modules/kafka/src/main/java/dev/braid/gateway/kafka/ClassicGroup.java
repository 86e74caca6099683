package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.port.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Kafka's classic protocol. Every member joins, the oldest assigns the partitions, and each is told
 * of its own once those are claimed.
 */
final class ClassicGroup extends Membership<ClassicGroup.Joiner> {
  /** Members that start together share their first rebalance. */
  private static final long GATHER_NANOS = Clock.SECOND;

  private static final int INVITATION_BYTES = 512;

  /**
   * @param protocols each assignor's metadata, the preferred first
   * @param takesAnId whether its client joins again when it is given one
   */
  record Join(
      Speaker speaker,
      String client,
      int sessionMillis,
      int rebalanceMillis,
      Map<String, byte[]> protocols,
      Set<String> topics,
      boolean takesAnId) {}

  /** As the leader wrote it, and what that says. */
  record Assignment(byte[] bytes, List<TopicPartition> partitions) {}

  private enum State {
    JOINING,
    SYNCING,
    CLAIMING,
    STABLE
  }

  static final class Joiner extends Member {
    /** Empty until it has joined at this coordinator. */
    Map<String, byte[]> protocols = Map.of();

    // Each is null unless there is one.
    byte[] assignment;
    CompletableFuture<JoinGroupResponseData> join;
    CompletableFuture<SyncGroupResponseData> sync;

    Joiner(String id, String instance, String client) {
      super(id, instance, client);
    }

    @Override
    long bytes() {
      return super.bytes()
          + (assignment == null ? 0 : assignment.length)
          + ClassicGroup.bytesOf(protocols);
    }

    void dismiss(Errors error) {
      var lastJoin = Optional.ofNullable(join);
      var lastSync = Optional.ofNullable(sync);
      join = null;
      sync = null;
      lastJoin.ifPresent(it -> it.complete(joinRefusal(error).setMemberId(id)));
      lastSync.ifPresent(it -> it.complete(syncRefusal(error)));
    }
  }

  /**
   * IDs that were given out, and when each lapses. A first join that is retried would otherwise
   * leave a member for which every rebalance waits.
   */
  private final Map<String, Long> invitations = new LinkedHashMap<>();

  private State state = State.STABLE;
  private String leader = "";
  private long gatherUntil;
  private long deadline;

  ClassicGroup(Context context) {
    super(context, 0);
    gatherUntil = context.nanos();
  }

  static long bytesOf(Map<String, byte[]> protocols) {
    return protocols.values().stream().mapToLong(it -> it.length + 2L * NAME_CHARACTERS).sum();
  }

  static JoinGroupResponseData joinRefusal(Errors error) {
    return new JoinGroupResponseData().setErrorCode(error.code()).setGenerationId(-1);
  }

  static SyncGroupResponseData syncRefusal(Errors error) {
    return new SyncGroupResponseData().setErrorCode(error.code());
  }

  @Override
  Joiner newMember(String id, String instance, String client) {
    return new Joiner(id, instance, client);
  }

  @Override
  void recover(Roster roster, boolean isWhole) {
    super.recover(roster, isWhole);
    if (!isWhole || roster.holders().values().stream().anyMatch(it -> it.epoch() != epoch)) {
      rebalance();
    }
  }

  CompletableFuture<JoinGroupResponseData> join(Join join) {
    Speaker speaker = join.speaker();
    boolean isNew = speaker.id().isEmpty() || invitations.containsKey(speaker.id());
    Errors error = isNew ? Errors.NONE : identify(speaker);
    Joiner former = isNew ? withInstance(speaker.instance()) : members.get(speaker.id());
    if (error != Errors.NONE) {
      return completedFuture(joinRefusal(error));
    } else if (join.protocols().keySet().stream().noneMatch(it -> suitsAllBut(former, it))) {
      return completedFuture(joinRefusal(misfit(former)));
    } else if (speaker.id().isEmpty()
        && former == null
        && members.size() + invitations.size() >= MOST_MEMBERS) {
      return completedFuture(joinRefusal(Errors.GROUP_MAX_SIZE_REACHED));
    }
    String id = speaker.id().isEmpty() ? join.client() + "-" + context.newId() : speaker.id();
    if (speaker.id().isEmpty() && speaker.instance().isEmpty() && join.takesAnId()) {
      invitations.put(id, context.nanos() + join.sessionMillis() * Clock.MILLISECOND);
      return completedFuture(joinRefusal(Errors.MEMBER_ID_REQUIRED).setMemberId(id));
    }
    invitations.remove(id);
    gatherUntil = members.isEmpty() ? context.nanos() + GATHER_NANOS : gatherUntil;
    if (isNew && former != null) {
      members.remove(former.id).dismiss(Errors.FENCED_INSTANCE_ID);
    }
    return admit(
        members.computeIfAbsent(id, _ -> new Joiner(id, speaker.instance(), join.client())), join);
  }

  private CompletableFuture<JoinGroupResponseData> admit(Joiner member, Join join) {
    CompletableFuture<JoinGroupResponseData> answer = new CompletableFuture<>();
    member.dismiss(Errors.REBALANCE_IN_PROGRESS);
    member.protocols = join.protocols();
    member.topics = join.topics();
    member.sessionMillis = join.sessionMillis();
    member.rebalanceMillis = join.rebalanceMillis();
    member.join = answer;
    rebalance();
    endJoiningIfDue();
    return answer;
  }

  /** Recovered members may know more assignors than the one that they use. They must say first. */
  private Errors misfit(Joiner former) {
    if (former == null && members.values().stream().anyMatch(it -> it.protocols.isEmpty())) {
      rebalance();
      return Errors.COORDINATOR_LOAD_IN_PROGRESS;
    }
    return Errors.INCONSISTENT_GROUP_PROTOCOL;
  }

  private boolean suitsAllBut(Joiner except, String name) {
    return members.values().stream()
        .allMatch(
            it ->
                it == except
                    || (it.protocols.isEmpty()
                        ? protocol.equals(name)
                        : it.protocols.containsKey(name)));
  }

  private void rebalance() {
    if (state != State.JOINING) {
      state = State.JOINING;
      restartDeadline();
      for (Joiner member : all()) {
        if (member.sync != null) {
          member.heardAt = context.nanos();
          member.dismiss(Errors.REBALANCE_IN_PROGRESS);
        }
      }
    }
  }

  private void restartDeadline() {
    int millis = members.values().stream().mapToInt(it -> it.rebalanceMillis).max().orElse(0);
    deadline = context.nanos() + millis * Clock.MILLISECOND;
  }

  private void endJoiningIfDue() {
    if (state != State.JOINING
        || members.isEmpty()
        || context.nanos() - gatherUntil < 0
        || members.values().stream().anyMatch(it -> it.join == null)) {
      return;
    }
    Joiner oldest = members.values().iterator().next();
    epoch++;
    state = State.SYNCING;
    leader = oldest.id;
    protocol =
        oldest.protocols.keySet().stream()
            .filter(it -> suitsAllBut(null, it))
            .findFirst()
            .orElseThrow();
    restartDeadline();
    for (Joiner member : all()) {
      var answer = member.join;
      member.join = null;
      member.assignment = null;
      member.heardAt = context.nanos();
      answer.complete(
          new JoinGroupResponseData()
              .setGenerationId(epoch)
              .setProtocolName(protocol)
              .setLeader(leader)
              .setMemberId(member.id)
              .setMembers(member == oldest ? all().stream().map(this::shown).toList() : List.of()));
    }
  }

  private JoinGroupResponseMember shown(Joiner member) {
    return new JoinGroupResponseMember()
        .setMemberId(member.id)
        .setGroupInstanceId(member.instance.isEmpty() ? null : member.instance)
        .setMetadata(member.protocols.get(protocol));
  }

  /** Only the leader's assignments count. */
  CompletableFuture<SyncGroupResponseData> sync(Speaker speaker, Map<String, Assignment> given) {
    Errors error = heartbeat(speaker);
    if (error != Errors.NONE) {
      return completedFuture(syncRefusal(error));
    }
    Joiner member = members.get(speaker.id());
    if (state == State.STABLE && member.assignment == null) { // Only the last coordinator had it.
      rebalance();
      return completedFuture(syncRefusal(Errors.REBALANCE_IN_PROGRESS));
    } else if (state == State.STABLE) {
      return completedFuture(new SyncGroupResponseData().setAssignment(member.assignment));
    }
    CompletableFuture<SyncGroupResponseData> answer = new CompletableFuture<>();
    member.dismiss(Errors.REBALANCE_IN_PROGRESS);
    member.sync = answer;
    if (state == State.SYNCING && member.id.equals(leader)) {
      claim(given);
    }
    return answer;
  }

  private void claim(Map<String, Assignment> given) {
    state = State.CLAIMING;
    Set<String> topics = topics();
    Map<TopicPartition, PartitionHolder.Member> holders = new HashMap<>();
    for (Joiner member : members.values()) {
      Assignment own = given.getOrDefault(member.id, new Assignment(new byte[0], List.of()));
      PartitionHolder.Member stored = member.stored(true, protocol, epoch);
      member.assignment = own.bytes();
      member.held.clear();
      for (TopicPartition partition : own.partitions()) {
        member.held.put(partition, epoch);
        holders.put(partition, stored);
        topics.add(partition.topic());
      }
    }
    int generation = epoch;
    var _ = context.save(new Roster(topics, holders)).thenRun(() -> onClaimed(generation));
  }

  private void onClaimed(int generation) {
    if (state != State.CLAIMING || epoch != generation) {
      return;
    }
    state = State.STABLE;
    for (Joiner member : all()) {
      var answer = member.sync;
      member.sync = null;
      if (answer != null) {
        member.heardAt = context.nanos();
        answer.complete(new SyncGroupResponseData().setAssignment(member.assignment));
      }
    }
  }

  Errors heartbeat(Speaker speaker) {
    Errors error = hear(speaker);
    return error == Errors.NONE && state == State.JOINING ? Errors.REBALANCE_IN_PROGRESS : error;
  }

  private Errors hear(Speaker speaker) {
    Errors error = identify(speaker);
    if (error != Errors.NONE) {
      return error;
    } else if (speaker.epoch() != epoch) {
      return Errors.ILLEGAL_GENERATION;
    }
    members.get(speaker.id()).heardAt = context.nanos();
    return Errors.NONE;
  }

  /** While the others join, it may still commit what it is giving up. */
  @Override
  Errors mayCommit(Speaker speaker, Collection<TopicPartition> partitions) {
    Errors error = hear(speaker);
    boolean isAssigning = state == State.SYNCING || state == State.CLAIMING;
    return error == Errors.NONE && isAssigning ? Errors.REBALANCE_IN_PROGRESS : error;
  }

  Errors leave(String id) {
    boolean isKnown = invitations.remove(id) != null || members.containsKey(id);
    expel(it -> it.id.equals(id));
    return isKnown ? Errors.NONE : Errors.UNKNOWN_MEMBER_ID;
  }

  @Override
  void tick() {
    long now = context.nanos();
    boolean isOverdue = (state == State.JOINING || state == State.SYNCING) && now - deadline > 0;
    invitations.values().removeIf(lapse -> now - lapse > 0);
    expel(it -> it.join == null && it.sync == null && (isOverdue || it.isSilentAt(now)));
  }

  private void expel(Predicate<Joiner> test) {
    for (Joiner member : members.values().stream().filter(test).toList()) {
      members.remove(member.id).dismiss(Errors.UNKNOWN_MEMBER_ID);
      rebalance();
    }
    state = members.isEmpty() ? State.STABLE : state;
    endJoiningIfDue();
  }

  @Override
  boolean isEmpty() {
    return members.isEmpty() && invitations.isEmpty();
  }

  @Override
  long bytes() {
    return super.bytes() + (long) INVITATION_BYTES * invitations.size();
  }

  @Override
  String state() {
    return switch (state) {
      case JOINING -> "PreparingRebalance";
      case SYNCING, CLAIMING -> "CompletingRebalance";
      case STABLE -> members.isEmpty() ? "Empty" : "Stable";
    };
  }
}
