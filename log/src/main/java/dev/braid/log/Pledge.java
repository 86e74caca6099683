package dev.braid.log;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Optional;

/**
 * A replica's word that no Raft message passes between it and another until it is released. It
 * states the pledger's log, which covers all that those two have done together. So it is a
 * testimony that cannot go stale, and stands in for that of either ({@code models/pledge.pml}).
 *
 * @param process the pledger's, as in a testimony
 * @param version of the directory, when it was made
 * @param members as in a testimony
 */
public record Pledge(
    ReplicaId from,
    long process,
    ReplicaId against,
    long version,
    int term,
    Point last,
    List<Members> members) {
  /** Where nobody can annul a pledge, it lapses this long after the offer that it answered. */
  public static final long LEASE_NANOS = 30 * Clock.SECOND;

  /**
   * What the pledger keeps of it.
   *
   * @param process the holder's that was given it; or 0 if that may not be the only one
   */
  public record Bond(
      ReplicaId holder,
      long process,
      Optional<Address> address,
      ReplicaId against,
      long version,
      long membersIndex) {
    public Bond withProcess(long other) {
      return new Bond(holder, other, address, against, version, membersIndex);
    }
  }

  public Bond bondWith(ReplicaId holder, long itsProcess, Optional<Address> address) {
    return new Bond(holder, itsProcess, address, against, version, members.getFirst().index());
  }

  public boolean concerns(ReplicaId replica) {
    return from.equals(replica) || against.equals(replica);
  }

  /** Of the two that it concerns, the one that is not this. */
  public ReplicaId otherThan(ReplicaId replica) {
    return from.equals(replica) ? against : from;
  }

  public LogMessage.Testimony asTestimony(long nonce) {
    return new LogMessage.Testimony(nonce, term, last, members, false, List.of(), Held.NONE);
  }

  /**
   * The pledges that a replica holds.
   *
   * @param process tells the memory that they are in from any other of that replica's
   */
  public record Held(long process, List<Pledge> pledges) {
    public static final Held NONE = new Held(0, List.of());
  }
}
