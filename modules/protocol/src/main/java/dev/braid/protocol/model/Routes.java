package dev.braid.protocol.model;

import dev.braid.api.Address;
import java.util.List;

/**
 * Routing hints for some lanes: a whole topic's in a topic map, or a sealed lane's successors in a
 * refusal.
 */
public record Routes(List<ToLane> lanes, List<ToLog> logs, List<ToNode> nodes) {
  /** Send the positions in {@code range} to this lane, which may own more than those. */
  public record ToLane(long lane, int epoch, Range range) {}

  /** A log's leader in a term, or {@link Ids#NO_NODE}, and the replicas to ask otherwise. */
  public record ToLog(int log, int term, int leader, List<Integer> replicas) {}

  public record ToNode(int node, Address address) {}
}
