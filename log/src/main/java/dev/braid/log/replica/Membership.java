package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.MemberChange;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a log's members towards those that the controller wants, one step at a time.
 *
 * <p>A replacement never has four voters: add a learner, catch it up, remove the old voter,
 * promote.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long CAUGHT_UP_NANOS = 200 * Clock.MILLISECOND;

  private final ReplicaContext context;
  private final Raft raft;
  private final FollowerProgress followers;

  /** The learner to promote once nothing is uncommitted; or null. */
  private ReplicaId promoting;

  Membership(ReplicaContext context, Raft raft, FollowerProgress followers) {
    this.context = context;
    this.raft = raft;
    this.followers = followers;
  }

  void stepTowards(Members members, List<ReplicaId> wanted) {
    Optional<ReplicaId> stray =
        members.learners().stream().filter(it -> !wanted.contains(it)).findFirst();
    Optional<ReplicaId> absent =
        wanted.stream().filter(it -> !members.all().contains(it)).findFirst();
    Optional<ReplicaId> ready = members.learners().stream().filter(this::hasCaughtUp).findFirst();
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

  /** Any sooner, an earlier entry could commit on a replica that thinks itself a learner. */
  void promoteIfAtRest(Members members) {
    if (promoting != null && raft.isAtRest() && members.learners().contains(promoting)) {
      ReplicaId learner = promoting;
      promoting = null;
      change(MemberChange.Step.PROMOTE, learner);
    }
  }

  /** A promotion is decided afresh at each tick. */
  void cancelPromotion() {
    promoting = null;
  }

  /** Until the promotion, every commit needs both of the voters that are left. */
  private boolean othersKeepUp(Members members, ReplicaId leaving) {
    return members.voters().stream()
        .allMatch(it -> it.equals(leaving) || it.equals(context.self()) || hasCaughtUp(it));
  }

  private boolean hasCaughtUp(ReplicaId peer) {
    return followers.hasKeptUp(peer, CAUGHT_UP_NANOS);
  }

  private void change(MemberChange.Step step, ReplicaId subject) {
    if (raft.changeMembers(step, subject)) {
      context.marks().hit("log.members_changed");
      LOG.info(
          "log {}: repair step {} for the replica on node {}", context.log(), step, subject.node());
    }
  }
}
