package dev.braid.protocol.model;

import dev.braid.protocol.codec.Repeated;
import java.util.List;

/**
 * How to reach some lanes: a whole topic's in a map, a sealed lane's successors in a refusal. All
 * are hints.
 */
@Repeated
public record Routes(List<ToLane> lanes, List<ToLog> logs, List<ToNode> nodes) {
  /** Send the positions in {@code range} to this lane, which may own more than those. */
  public record ToLane(long lane, int epoch, Range range) {}

  /** Who led a log in a term, or {@link Ids#NO_NODE}, and who else would know. */
  public record ToLog(int log, int term, int leader, List<Integer> replicas) {}

  public record ToNode(int node, Address address) {}
}
