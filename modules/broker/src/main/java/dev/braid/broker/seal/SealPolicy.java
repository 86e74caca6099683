package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import java.util.Collection;
import java.util.List;

/** The choices that the seal protocol leaves open. None of them affects safety. */
public interface SealPolicy {
  /** Once a seal has waited {@code afterNanos}, it proceeds with this many reservations. */
  record Quorum(long afterNanos, int reservations) {}

  /** Where one child is to live, and which workers are to read it. */
  record Placement(int log, List<Command.Reader> readers) {}

  /**
   * A seal waits for all its candidates until the first quorum applies. The last quorum must need
   * no reservations.
   */
  List<Quorum> quorums(SealPlan plan);

  /**
   * Places each of the plan's pieces, in this log or one that has reserved for it; or none, to
   * abort.
   */
  List<Placement> place(SealPlan plan, Collection<PeerMessage.Reserved> reservations);

  /** Whether this log should take part in another's seal. */
  boolean accepts(PeerMessage.Reserve reserve);

  /** The load that this log reports with a reservation. */
  PeerMessage.Load load();

  /** The heat that this log reports for the lanes that it has frozen. */
  double heatNow(List<Lane> lanes);
}
