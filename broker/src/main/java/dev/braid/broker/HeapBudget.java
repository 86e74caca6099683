package dev.braid.broker;

/** How a node's heap is divided among the things that its clients can make it hold. */
public record HeapBudget(long heapBytes) {
  /** The heap that a node is given unless its operator says otherwise. */
  public static final HeapBudget DEFAULT = new HeapBudget(600L << 20);

  /** A checkpoint copies one log's state, so no log may have more than this part of the whole. */
  private static final int LEAST_REPLICAS = 3;

  /** For the requests that it is passing on to other nodes, in relays and tunnels. */
  public long forwardingBytes() {
    return heapBytes / 8;
  }

  /** For the deduplication state of one log, on a node that holds so many replicas. */
  public long deduplicationBytes(int replicas) {
    return heapBytes / 3 / Math.max(LEAST_REPLICAS, replicas);
  }
}
