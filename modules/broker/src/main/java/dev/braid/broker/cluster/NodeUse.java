package dev.braid.broker.cluster;

import dev.braid.protocol.codec.Since;
import java.util.List;
import java.util.Optional;

/**
 * What a node's heartbeat says of its disk, its heap and its loop.
 *
 * @param laneHeapBytes how much of its heap is left for lanes and cursors, those that it has
 *     included
 * @param logs those that it leads
 */
public record NodeUse(
    long freeDiskBytes,
    long laneHeapBytes,
    List<OfLog> logs,
    @Since(Room.FORMAT) Optional<OfLoop> loop) {

  /** Over about a second, and over several. */
  public record OfLoop(Average lately, Average usually) {}

  /** The share of some time in which the loop was not idle, and what its logs took meanwhile. */
  public record Average(int fullPercent, long messagesPerSecond) {}

  /** What one replica of a log stores. */
  public record OfLog(int log, long storedBytes) {}
}
