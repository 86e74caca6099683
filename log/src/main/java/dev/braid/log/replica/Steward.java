package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Standing;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.MemberChange;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's care of its log, for one term: it moves the membership towards what is wanted, and
 * hands the lead to a better replica.
 *
 * <p>A replacement never has four voters: add a learner, catch it up, remove the old voter,
 * promote.
 */
final class Steward {
  private static final Logger LOG = LoggerFactory.getLogger(Steward.class);
  private static final long SILENT_NANOS = 400 * Clock.MILLISECOND;
  private static final long HAND_OVER_NANOS = 100 * Clock.MILLISECOND;
  private static final long SLOW_HAND_OVER_NANOS = Clock.SECOND;
  private static final long HAND_OVER_RETRY_NANOS = 200 * Clock.MILLISECOND;

  /**
   * How long the preferred replica must keep up before it gets the lead back: clients need time to
   * find it.
   */
  private static final long STEADY_NANOS = 3 * Clock.SECOND;

  /**
   * A node that has just started runs slowly at first, so a log as busy as this waits far longer.
   */
  private static final long BUSY_BYTES_PER_TICK = 150 << 10;

  private static final long BUSY_STEADY_NANOS = 60 * Clock.SECOND;

  /** After a stall of every disk, the first to recover is no better than the rest. */
  private static final long FIT_FOR_NANOS = 2 * Clock.SECOND;

  private static final long CAUGHT_UP_NANOS = 200 * Clock.MILLISECOND;

  /** A poor network delays nobody in a log that has had no entry for this long. */
  private static final long IDLE_NANOS = Clock.SECOND;

  /** One slow sync is not worth an operator's notice. */
  private static final long OUT_OF_SYNC_NANOS = Clock.SECOND;

  private final ReplicaContext context;
  private final Raft raft;
  private final Tail tail;
  private final Map<ReplicaId, Long> keepingUpSince = new TreeMap<>();
  private final Map<ReplicaId, Long> keptUpAt = new TreeMap<>();
  private long lastIndexAtTick;
  private int openBytesAtTick;
  private long busyAt;
  private long usedUntil = Long.MIN_VALUE;
  private ReplicaId successor;
  private long handOverAt;
  private long patienceNanos;

  /** Waits for rest, or an earlier entry could commit on a replica that thinks itself a learner. */
  private ReplicaId promoting;

  Steward(ReplicaContext context, Raft raft, Tail tail) {
    this.context = context;
    this.raft = raft;
    this.tail = tail;
    this.lastIndexAtTick = tail.last().index();
    this.openBytesAtTick = tail.openBytes();
  }

  /** While it is handing over, nothing may be proposed. */
  Optional<ReplicaId> successor() {
    return Optional.ofNullable(successor);
  }

  List<ReplicaId> keepingUp() {
    return List.copyOf(keepingUpSince.keySet());
  }

  /** Those that have kept up lately, if not at this very moment. */
  List<ReplicaId> inSync() {
    return List.copyOf(keptUpAt.keySet());
  }

  void onChange(Members members) {
    if (successor != null) {
      raft.tryTransfer(successor);
    } else if (promoting != null && raft.isAtRest() && members.learners().contains(promoting)) {
      ReplicaId learner = promoting;
      promoting = null;
      change(MemberChange.Step.PROMOTE, learner);
    }
  }

  void tick(Members members, List<ReplicaId> wanted, Standing own) {
    long now = context.nanos();
    keepingUpSince.keySet().retainAll(members.all());
    keptUpAt.keySet().retainAll(members.all());
    keptUpAt.values().removeIf(at -> now - at > OUT_OF_SYNC_NANOS);
    for (ReplicaId peer : members.all()) {
      if (!peer.equals(context.self())
          && raft.matchIndex(peer) >= lastIndexAtTick
          && now - raft.follower(peer).heardAt() < SILENT_NANOS) {
        keepingUpSince.putIfAbsent(peer, now);
        keptUpAt.put(peer, now);
      } else {
        keepingUpSince.remove(peer);
      }
    }
    usedUntil = tail.last().index() > lastIndexAtTick ? now + IDLE_NANOS : usedUntil;
    lastIndexAtTick = tail.last().index();
    busyAt = tail.openBytes() - openBytesAtTick > BUSY_BYTES_PER_TICK ? now : busyAt;
    openBytesAtTick = tail.openBytes();
    promoting = null;
    if (successor != null && now - handOverAt > patienceNanos) {
      context.marks().hit("log.hand_over_abandoned");
      successor = null;
      raft.abandonTransfer();
    } else if (successor == null && !considerHandOver(members, wanted, own) && !wanted.isEmpty()) {
      reconcile(members, wanted);
    }
  }

  private long steadyNanos() {
    return busyAt != 0 && context.nanos() - busyAt < Clock.SECOND
        ? BUSY_STEADY_NANOS
        : STEADY_NANOS;
  }

  private boolean considerHandOver(Members members, List<ReplicaId> wanted, Standing own) {
    if (context.nanos() - handOverAt <= patienceNanos + HAND_OVER_RETRY_NANOS) {
      return false;
    }
    boolean slow = own.reach() != Standing.Reach.CLEAR;
    successor =
        candidates(members, wanted, own)
            .filter(members.voters()::contains)
            .filter(peer -> raft.follower(peer).hasBeenFitSince(context.nanos() - FIT_FOR_NANOS))
            .filter(peer -> hasKeptUp(peer, 0) || (slow && isOneBehindAtMost(peer)))
            .findFirst()
            .orElse(null);
    if (successor == null) {
      return false;
    }
    handOverAt = context.nanos();
    patienceNanos = slow ? SLOW_HAND_OVER_NANOS : HAND_OVER_NANOS;
    context.marks().hit("log.hand_over");
    if (own.reach() == Standing.Reach.POOR) {
      context.marks().hit("log.gave_way");
      LOG.warn("log {}: this node's network is slow or lossy; giving way", context.log());
    }
    raft.tryTransfer(successor);
    return true;
  }

  /** The replicas that should lead rather than this one, the best first. */
  private Stream<ReplicaId> candidates(Members members, List<ReplicaId> wanted, Standing own) {
    Stream<ReplicaId> anyone = Stream.concat(wanted.stream(), members.voters().stream());
    if (!own.fit() || (!wanted.isEmpty() && !wanted.contains(context.self()))) {
      return (own.fit() ? wanted.stream() : anyone)
          .sorted(Comparator.comparing(peer -> raft.follower(peer).standing().reach()));
    }
    return (own.reach() == Standing.Reach.POOR && context.nanos() < usedUntil
            ? anyone
            : wanted.stream().limit(1).filter(peer -> hasKeptUp(peer, steadyNanos())))
        .filter(peer -> raft.follower(peer).standing().equals(Standing.GOOD));
  }

  /** Over a slow network nobody keeps up, since an entry is always on its way. */
  private boolean isOneBehindAtMost(ReplicaId peer) {
    return raft.matchIndex(peer) + 1 >= tail.last().index()
        && context.nanos() - raft.follower(peer).heardAt() < SLOW_HAND_OVER_NANOS;
  }

  private void reconcile(Members members, List<ReplicaId> wanted) {
    Optional<ReplicaId> stray =
        members.learners().stream().filter(it -> !wanted.contains(it)).findFirst();
    Optional<ReplicaId> absent =
        wanted.stream().filter(it -> !members.all().contains(it)).findFirst();
    Optional<ReplicaId> ready =
        members.learners().stream().filter(it -> hasKeptUp(it, CAUGHT_UP_NANOS)).findFirst();
    Optional<ReplicaId> leaving =
        members.voters().stream()
            .filter(it -> !wanted.contains(it) && !it.equals(context.self()))
            .findFirst();
    if (stray.isPresent()) {
      change(MemberChange.Step.REMOVE, stray.get());
    } else if (members.learners().isEmpty()) {
      absent.ifPresent(it -> change(MemberChange.Step.ADD_LEARNER, it));
    } else if (ready.isPresent() && members.voters().size() < wanted.size()) {
      promoting = ready.get();
    } else if (ready.isPresent() && leaving.isPresent() && othersKeepUp(members, leaving.get())) {
      change(MemberChange.Step.REMOVE, leaving.get());
    }
  }

  /** Until the promotion, every commit needs both of the voters that are left. */
  private boolean othersKeepUp(Members members, ReplicaId leaving) {
    return members.voters().stream()
        .allMatch(
            it ->
                it.equals(leaving) || it.equals(context.self()) || hasKeptUp(it, CAUGHT_UP_NANOS));
  }

  private void change(MemberChange.Step step, ReplicaId subject) {
    if (raft.changeMembers(step, subject)) {
      context.marks().hit("log.members_changed");
      LOG.info(
          "log {}: repair step {} for the replica on node {}", context.log(), step, subject.node());
    }
  }

  private boolean hasKeptUp(ReplicaId peer, long nanos) {
    Long since = keepingUpSince.get(peer);
    return since != null && context.nanos() - since >= nanos;
  }
}
