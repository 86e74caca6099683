package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.MemberChange;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a log's members towards those that the controller wants, by single-server changes.
 *
 * <pre>
 * 3 voters ─ADD_LEARNER─▶ 3 voters and a learner ─PROMOTE─▶ 4 voters ─REMOVE─▶ 3 voters
 * </pre>
 *
 * <p>Every step survives the loss of one node or one zone ({@code testing/models/membership.pml}).
 * For a zone, that needs the removal to be the next entry after the promotion.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long CAUGHT_UP_NANOS = 200 * Clock.MILLISECOND;

  private final ReplicaContext context;
  private final Raft raft;
  private final FollowerProgress followers;

  /** Empty while the directory is too old to say. */
  private List<ReplicaId> wanted = List.of();

  /** The learner to promote once nothing is uncommitted; or null. */
  private ReplicaId promoting;

  Membership(ReplicaContext context, Raft raft, FollowerProgress followers) {
    this.context = context;
    this.raft = raft;
    this.followers = followers;
  }

  /** At each tick. A promotion is decided afresh each time. */
  void setWanted(List<ReplicaId> replicas) {
    wanted = replicas;
    promoting = null;
  }

  /** Adds or removes a learner, or decides to promote one. */
  void step(Members members) {
    if (wanted.isEmpty() || hasSurplusVoter(members)) {
      return;
    } else if (members.learners().isEmpty()) {
      wanted.stream()
          .filter(it -> !members.voters().contains(it))
          .findFirst()
          .filter(this::hasCopiedTheLog)
          .ifPresent(it -> change(MemberChange.Step.ADD_LEARNER, it));
      return;
    }
    ReplicaId learner = members.learners().getFirst();
    if (!wanted.contains(learner)) {
      change(MemberChange.Step.REMOVE, learner);
    } else if (isReadyToVote(learner) && canSpareAVoter(members)) {
      promoting = learner;
    }
  }

  /**
   * Promotes, or removes the outgoing voter, if nothing is uncommitted. Any sooner, an earlier
   * entry could commit on a replica that thinks itself a learner.
   */
  void stepIfAtRest(Members members) {
    if (hasSurplusVoter(members) && raft.isAtRest()) {
      outgoing(members).ifPresent(it -> change(MemberChange.Step.REMOVE, it));
    } else if (promoting != null && raft.isAtRest() && members.learners().contains(promoting)) {
      ReplicaId learner = promoting;
      promoting = null;
      change(MemberChange.Step.PROMOTE, learner);
    }
  }

  /**
   * It takes its first epoch once it has. Any sooner, each voter that restarted would wait for the
   * testimony of a disk that may never answer.
   */
  private boolean hasCopiedTheLog(ReplicaId newcomer) {
    return context.epochs().of(newcomer) != 0;
  }

  private boolean hasSurplusVoter(Members members) {
    return !wanted.isEmpty() && members.voters().size() > wanted.size();
  }

  /**
   * Of two unwanted voters, the one that leaves the rest on the most machines, or else the one that
   * lags. A leader hands over rather than remove itself.
   */
  private Optional<ReplicaId> outgoing(Members members) {
    List<ReplicaId> unwanted =
        members.voters().stream().filter(it -> !wanted.contains(it)).toList();
    long most = unwanted.stream().mapToLong(it -> machinesWithout(it, members)).max().orElse(0);
    return unwanted.stream()
        .filter(it -> machinesWithout(it, members) == most && !it.equals(context.self()))
        .min(Comparator.comparing(this::hasCaughtUp));
  }

  private long machinesWithout(ReplicaId leaving, Members members) {
    return members.all().stream()
        .filter(it -> !it.equals(leaving))
        .map(it -> context.machineOf().apply(it.node()))
        .distinct()
        .count();
  }

  /**
   * Whether there is a voter to remove, and a third copy for the promotion to commit on. A voter
   * that is behind holds nothing up: the learner has all that the outgoing one has.
   */
  private boolean canSpareAVoter(Members members) {
    return outgoing(members).isPresent() && members.voters().stream().anyMatch(this::hasCaughtUp);
  }

  /**
   * A promotion makes the learner's vote necessary if a voter is gone. So its disk must no longer
   * count as empty, or after a restart it would wait for that voter, and nobody could vouch for it.
   */
  private boolean isReadyToVote(ReplicaId learner) {
    return hasCaughtUp(learner) && raft.follower(learner).isIntact();
  }

  private boolean hasCaughtUp(ReplicaId peer) {
    return followers.hasBeenInSync(peer, CAUGHT_UP_NANOS);
  }

  private void change(MemberChange.Step step, ReplicaId subject) {
    if (raft.changeMembers(step, subject)) {
      context.marks().hit("log.members_changed");
      LOG.info(
          "log {}: repair step {} for the replica on node {}", context.log(), step, subject.node());
    }
  }
}
