package dev.braid.protocol.model;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Each worker's own order of the nodes, by rendezvous hashing. Its sample is the first so many, so
 * a node that joins or leaves changes a sample by at most one node.
 */
public final class NodeRanking {
  /** The smallest sample. In a cluster of no more nodes, every worker reports to every node. */
  public static final int MIN_SAMPLE = 16;

  private record Ranked(long rank, Routes.ToNode node) {}

  private NodeRanking() {}

  public static List<Routes.ToNode> first(int count, List<Routes.ToNode> nodes, long worker) {
    long salt = hash(worker);
    return nodes.stream()
        .map(node -> new Ranked(hash(salt + node.node()), node))
        .sorted(Comparator.comparingLong(Ranked::rank))
        .limit(count)
        .map(Ranked::node)
        .toList();
  }

  private static long hash(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
