package dev.braid.log.replica;

import dev.braid.protocol.model.Ids;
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
    return new Directive(new LogInfo(log, List.of(), List.of(), Ids.NO_NODE, 0), 0);
  }

  /** Whether the log has yet to form, and is to be founded by this replica among others. */
  boolean isFounder(ReplicaId replica) {
    return info.term() == 0 && info.voters().contains(replica);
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
