package dev.braid.broker.cluster;

import java.util.List;

/**
 * What a node's heartbeat says of its disk and its heap.
 *
 * @param laneHeapBytes how much of its heap is left for lanes and cursors, those that it has
 *     included
 * @param logs those that it leads
 */
public record NodeUse(long freeDiskBytes, long laneHeapBytes, List<OfLog> logs) {
  /** What one replica of a log stores. */
  public record OfLog(int log, long storedBytes) {}
}
