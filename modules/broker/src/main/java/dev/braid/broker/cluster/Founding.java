package dev.braid.broker.cluster;

import dev.braid.protocol.port.Clock;

/**
 * Whether an operator has told this process to found a new cluster. It is never saved, so a node
 * that restarts on an empty disk waits for its peers.
 */
public final class Founding {
  /** The first seeds, up to this many, hold the controller's first replicas. */
  public static final int FOUNDERS = 3;

  /** Long enough for the members of an existing cluster to redial a node that has started. */
  private static final long LISTEN_NANOS = 5 * Clock.SECOND;

  private final long listenUntil;
  private int nodes;
  private boolean clusterSeen;

  public Founding(int nodes, long now) {
    this.listenUntil = now + LISTEN_NANOS;
    this.nodes = nodes;
  }

  /** How many nodes the new cluster starts with; 0 unless this node has been told to found one. */
  public int nodes() {
    return nodes;
  }

  public void begin(int count) {
    nodes = count;
  }

  /** A member of an existing cluster has contacted this node, so its seeds already have one. */
  public void onClusterSeen() {
    clusterSeen = true;
  }

  /** Whether this node has run too briefly to conclude that its seeds have no cluster. */
  public boolean isListening(long now) {
    return now < listenUntil;
  }

  public boolean hasSeenCluster() {
    return clusterSeen;
  }
}
