package dev.braid.broker;

/**
 * How a node's heap is divided among the things that its clients can make it hold. Committed state
 * comes first, since a replica cannot refuse it: lanes, indexes, deduplication and checkpoints.
 * Buffers share what that leaves, and a full one only holds clients back.
 *
 * @param commonHeapBytes the heap that every node can be taken to have. It bounds what a leader
 *     makes its followers hold
 * @param gatewayBytes the full limit on what its ports for other protocols hold; 0 if it has none
 */
public record HeapBudget(long heapBytes, long commonHeapBytes, long gatewayBytes) {
  /** The heap of a node on the smallest machine, which has a gigabyte. */
  public static final HeapBudget DEFAULT = new HeapBudget(600L << 20);

  /** A checkpoint copies one log's state, so no log may have more than this part of the whole. */
  private static final int LEAST_REPLICAS = 3;

  /** The rest is for the collector. */
  private static final double USABLE = 0.85;

  /** What an empty node holds. */
  private static final long BASE_BYTES = 16 << 20;

  /** Buffers have this part of the heap whatever the state takes, so that a node always serves. */
  private static final int LEAST_BUFFERS_DIVISOR = 10;

  /**
   * The full limits on half-sent requests (64 MiB), on what waits between threads (96), and on
   * appends that wait for an election (16).
   */
  private static final long NODE_BUFFER_BYTES = 176 << 20;

  /** Those on a leader's appends: held (32 MiB), queued (12), and written but not synced (36). */
  private static final long LEADER_BUFFER_BYTES = 80 << 20;

  /** With its copies in checkpoints, deduplication state takes twice its own size. */
  private static final int DEDUPLICATION_COPIES = 2;

  /** However large the heap, a checkpoint encodes them in one task, and a seal copies them. */
  private static final long MOST_WATERMARK_BYTES = 32 << 20;

  /** In a flood of tiny messages, the indexes of a default heap's open segments take this part. */
  private static final int INDEXES_DIVISOR = 5;

  /** Lanes have this part of the heap, so that no topic's producers can keep all new topics out. */
  private static final int LEAST_LANES_DIVISOR = 25;

  public HeapBudget(long heapBytes) {
    this(heapBytes, heapBytes, 0);
  }

  /** Of a heap that was sized from its machine, and so may be larger than its peers'. */
  public static HeapBudget automatic(long heapBytes) {
    return new HeapBudget(heapBytes, Math.min(heapBytes, DEFAULT.heapBytes), 0);
  }

  /**
   * For a node that is also a gateway, which is one more of its buffers. What a port has half read
   * or half written is outside the heap, so it must fit there too.
   */
  public HeapBudget withGateway(long directBytes) {
    return new HeapBudget(heapBytes, commonHeapBytes, Math.min(heapBytes / 4, directBytes / 2));
  }

  /** For a log that also has a replica in a heap of this size. */
  public HeapBudget beside(long peerHeapBytes) {
    return new HeapBudget(heapBytes, Math.min(commonHeapBytes, peerHeapBytes), gatewayBytes);
  }

  /** The full limit on the requests that it is passing on, in relays and tunnels. */
  public long forwardingBytes() {
    return heapBytes / 8;
  }

  /** For the deduplication state of one log with few lanes, on a node with so many replicas. */
  public long deduplicationBytes(int replicas) {
    return commonHeapBytes / 3 / Math.max(LEAST_REPLICAS, replicas);
  }

  /** The same, for a log whose lanes take so much. It gives way to them, by up to a half. */
  public long deduplicationBytes(int replicas, long laneBytes) {
    long full = deduplicationBytes(replicas);
    return Math.max(full / 2, full - laneBytes / DEDUPLICATION_COPIES);
  }

  /**
   * For all of a node's lanes and cursors, beside so much deduplication state. That cannot be taken
   * back, so whichever of the two comes later gives way.
   */
  public long laneBytes(long deduplicationBytes) {
    long others =
        BASE_BYTES
            + heapBytes / LEAST_BUFFERS_DIVISOR
            + Math.min(heapBytes, DEFAULT.heapBytes) / INDEXES_DIVISOR
            + DEDUPLICATION_COPIES * deduplicationBytes;
    return Math.max(heapBytes - others, heapBytes / LEAST_LANES_DIVISOR);
  }

  /** The part of one log's deduplication state within which it takes new named producers. */
  public long watermarkBytes(int replicas) {
    return Math.min(deduplicationBytes(replicas) / 4, MOST_WATERMARK_BYTES);
  }

  /** The part of their full limits that buffers may have, on a node that leads so many logs. */
  public double bufferScale(long stateBytes, int leaders) {
    long spare = (long) (USABLE * heapBytes) - BASE_BYTES - stateBytes;
    long room = Math.max(spare, heapBytes / LEAST_BUFFERS_DIVISOR);
    long full =
        NODE_BUFFER_BYTES + forwardingBytes() + gatewayBytes + leaders * LEADER_BUFFER_BYTES;
    return Math.min(1, (double) room / full);
  }
}
