package dev.braid.protocol.model;

import java.util.List;

/**
 * What a log had committed of one topic, at one moment.
 *
 * @param copied in a standby: every message that the lanes have is below one of these
 */
public record LogState(List<LaneState> lanes, List<Copied> copied) {
  /** The topic has a source lane's messages in this range, below this offset. */
  public record Copied(long source, Range range, long offset) {}
}
