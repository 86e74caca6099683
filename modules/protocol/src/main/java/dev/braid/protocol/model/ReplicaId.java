package dev.braid.protocol.model;

/**
 * One node's copy of a log. A node that leaves a log and rejoins it comes back as a later {@code
 * generation}.
 */
public record ReplicaId(int node, long generation) implements Comparable<ReplicaId> {
  @Override
  public int compareTo(ReplicaId other) {
    return node != other.node
        ? Integer.compare(node, other.node)
        : Long.compare(generation, other.generation);
  }
}
