package dev.braid.log;

import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/**
 * A replica's word that no Raft message passes between it and another until it is released. It
 * states the pledger's log, which covers all that those two have done together. So it is a
 * testimony that cannot go stale, and stands in for that of either ({@code models/pledge.pml}).
 *
 * @param version of the directory, when it was made
 * @param members as in a testimony
 */
public record Pledge(
    ReplicaId from, ReplicaId against, long version, int term, Point last, List<Members> members) {
  /** What the pledger keeps of it, by holder. */
  public record Bond(ReplicaId holder, ReplicaId against, long version, long membersIndex) {}

  public Bond bondWith(ReplicaId holder) {
    return new Bond(holder, against, version, members.getFirst().index());
  }

  public boolean concerns(ReplicaId replica) {
    return from.equals(replica) || against.equals(replica);
  }

  /** Of the two that it concerns, the one that is not this. */
  public ReplicaId otherThan(ReplicaId replica) {
    return from.equals(replica) ? against : from;
  }

  public LogMessage.Testimony asTestimony(long nonce) {
    return new LogMessage.Testimony(nonce, term, last, members, false, List.of(), List.of());
  }
}
