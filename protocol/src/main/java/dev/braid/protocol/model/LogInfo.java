package dev.braid.protocol.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * A log, as the controller knows it.
 *
 * @param wanted the replicas that it should have; the first should lead
 * @param voters the replicas that it has, as last reported
 * @param leader the node that led it in {@code term}, which is 0 until the log has formed
 */
public record LogInfo(
    int id, List<ReplicaId> wanted, List<ReplicaId> voters, int leader, int term) {
  /** The replicas that it has or should have. */
  public List<ReplicaId> replicas() {
    return Stream.concat(wanted.stream(), voters.stream()).distinct().toList();
  }

  public boolean isSettled() {
    return term > 0 && voters.size() == wanted.size() && voters.containsAll(wanted);
  }
}
