package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/**
 * What the cluster metadata says about a log.
 *
 * @param version the metadata's version, which may be older than the log's own membership
 */
record ReplicaAssignment(LogInfo info, long version) {
  static ReplicaAssignment none(int log) {
    return new ReplicaAssignment(LogInfo.founding(log, List.of()), 0);
  }

  /**
   * Whether the log has yet to elect a leader, and the replica is one of its initial voters
   * (founders).
   */
  boolean isFounder(ReplicaId replica) {
    return info.term() == 0 && info.voters().contains(replica);
  }

  /** Whether the cluster metadata has known of the replica, and no longer lists it. */
  boolean hasDropped(ReplicaId replica) {
    return replica.generation() <= version && !info.replicas().contains(replica);
  }

  /**
   * Whether the cluster metadata has dropped a replica that is also not a Raft member: either its
   * own log has no entry that makes it one and may commit, or its removal is committed. A learner
   * may be a voter in a leader's log. A founder is dropped only once it has been removed, or its
   * log has been bootstrapped again.
   */
  boolean allowsDeleting(ReplicaId replica, List<Members> views, int lastTerm) {
    return hasDropped(replica)
        && (views.stream().noneMatch(it -> it.index() > 0 && it.all().contains(replica))
            || provesRemoved(replica, views)
            || provesNeverAdded(replica, views, lastTerm));
  }

  /**
   * Whether a replica's removal is committed: the metadata's membership omits the replica, and is
   * later than every view that includes it. Being dropped proves nothing, since the controller may
   * give up on a learner just as its leader promotes it.
   */
  boolean provesRemoved(ReplicaId replica, List<Members> views) {
    return hasDropped(replica)
        && views.stream()
            .noneMatch(it -> it.all().contains(replica) && it.index() >= info.membersIndex());
  }

  /**
   * Whether the entry that adds a replica can never commit. A leader reports its members only once
   * it has committed an entry of its own term, so an entry of an earlier term that it had not
   * applied by then has been truncated.
   *
   * @param lastTerm the term of the last entry in the log that has these views
   */
  boolean provesNeverAdded(ReplicaId replica, List<Members> views, int lastTerm) {
    return lastTerm < info.term()
        && views.stream()
            .noneMatch(it -> it.all().contains(replica) && it.index() <= info.membersIndex());
  }

  /**
   * The desired replicas of a log with these members; empty if the metadata is too stale to tell.
   */
  List<ReplicaId> wantedOf(List<ReplicaId> members) {
    // Metadata that does not know a member yet would swap it for the member that it replaced.
    boolean knowsMembers = members.stream().allMatch(member -> member.generation() <= version);
    // Metadata that does not know of a removal yet might add that replica back.
    boolean knowsRemovals =
        info.wanted().stream().filter(info.voters()::contains).allMatch(members::contains);
    return knowsMembers && knowsRemovals ? info.wanted() : List.of();
  }
}
