package dev.braid.protocol.model;

/**
 * Divides a cluster's nodes by ID into relay groups, called districts. A producer connects to one
 * node of each district, which relays to the others. Producers and relays need not agree on the
 * count: any node relays to any other.
 */
public record Districts(int count) {
  /**
   * The nodes per district: few enough that the requests on a link between two nodes can be
   * batched.
   */
  private static final int NODES_EACH = 10;

  private static final int MAX_COUNT = 32;

  /** The default. In a small cluster each node is its own district, and nothing is relayed. */
  public static Districts of(int nodes) {
    return new Districts(
        nodes < 2 * NODES_EACH ? Integer.MAX_VALUE : Math.min(nodes / NODES_EACH, MAX_COUNT));
  }

  public boolean needRelays(int nodes) {
    return nodes > count;
  }

  public int districtOf(int node) {
    return node % count;
  }

  /** The district whose relays stand in for those of this node's district. */
  public int spareFor(int node) {
    return (districtOf(node) + 1) % count;
  }

  /** Whether a relay should keep a connection to the node, for regular use or as a spare. */
  public boolean serves(int relay, int node) {
    return districtOf(relay) == districtOf(node) || districtOf(relay) == spareFor(node);
  }
}
