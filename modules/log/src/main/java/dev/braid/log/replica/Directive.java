package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/**
 * What the directory says of a log.
 *
 * @param version of the directory that says so, which may be older than the log's own membership
 */
record Directive(LogInfo info, long version) {
  static Directive none(int log) {
    return new Directive(LogInfo.founding(log, List.of()), 0);
  }

  /** Whether the log has yet to form, and is to be founded by this replica among others. */
  boolean isFounder(ReplicaId replica) {
    return info.term() == 0 && info.voters().contains(replica);
  }

  /** Whether the directory has known of the replica, and no longer lists it. */
  boolean hasDropped(ReplicaId replica) {
    return replica.generation() <= version && !info.replicas().contains(replica);
  }

  /**
   * Whether a replica's removal is committed: it is missing from a membership that is later than
   * each of these that has it. Being dropped proves nothing, since the controller may give up on a
   * learner just as its leader promotes it.
   */
  boolean provesRemoved(ReplicaId replica, List<Members> views) {
    return hasDropped(replica)
        && views.stream()
            .noneMatch(it -> it.all().contains(replica) && it.index() >= info.membersIndex());
  }

  /**
   * Whether the directory has dropped a replica, and it is no member: either its own log has no
   * entry that makes it one and may commit, or its removal is committed. A learner may be a voter
   * in a leader's log. A founder is dropped only once it has been removed, or its log founded
   * afresh.
   */
  boolean allowsDeleting(ReplicaId replica, List<Members> views, int lastTerm) {
    return hasDropped(replica)
        && (views.stream().noneMatch(it -> it.index() > 0 && it.all().contains(replica))
            || provesRemoved(replica, views)
            || provesNeverAdded(replica, views, lastTerm));
  }

  /**
   * Whether the entry that adds a replica can never commit. A leader reports its members only once
   * it has committed an entry of its own term, so an entry of an earlier term that it had not
   * applied by then has been truncated.
   *
   * @param lastTerm the term of the last entry in the log that has these views
   */
  private boolean provesNeverAdded(ReplicaId replica, List<Members> views, int lastTerm) {
    return lastTerm < info.term()
        && views.stream()
            .noneMatch(it -> it.all().contains(replica) && it.index() <= info.membersIndex());
  }

  /** Where a log with these members should be; or nothing, if the directory is too old to say. */
  List<ReplicaId> wantedOf(List<ReplicaId> members) {
    // A directory that has yet to hear of a member would have it replaced by the one it replaced.
    boolean knowsMembers = members.stream().allMatch(member -> member.generation() <= version);
    // And one that has yet to hear of a removal might have that replica added back.
    boolean knowsRemovals =
        info.wanted().stream().filter(info.voters()::contains).allMatch(members::contains);
    return knowsMembers && knowsRemovals ? info.wanted() : List.of();
  }
}
