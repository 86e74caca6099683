package dev.braid.protocol.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * A log, as the controller knows it.
 *
 * @param wanted the replicas that it should have; the first should lead
 * @param voters the replicas that it has, as last reported
 * @param membersIndex the index of the committed entry that gave it those voters
 * @param leader the node that led it in {@code term}, which is 0 until the log has formed
 */
public record LogInfo(
    int id,
    List<ReplicaId> wanted,
    List<ReplicaId> voters,
    long membersIndex,
    int leader,
    int term) {
  /** A log that has yet to form. */
  public static LogInfo founding(int id, List<ReplicaId> founders) {
    return new LogInfo(id, founders, founders, 0, Ids.NO_NODE, 0);
  }

  public LogInfo withWanted(List<ReplicaId> replicas) {
    return new LogInfo(id, replicas, voters, membersIndex, leader, term);
  }

  /** The replicas that it has or should have. */
  public List<ReplicaId> replicas() {
    return Stream.concat(wanted.stream(), voters.stream()).distinct().toList();
  }

  public boolean isSettled() {
    return term > 0 && voters.size() == wanted.size() && voters.containsAll(wanted);
  }
}
