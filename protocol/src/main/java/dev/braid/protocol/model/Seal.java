package dev.braid.protocol.model;

import java.util.List;

/** These lanes end here, and those lanes follow. Parents and children are each in range order. */
public record Seal(
    Kind kind, List<Long> parents, List<LaneInfo> children, String reason, long timeMillis) {
  public enum Kind {
    SPLIT,
    MOVE,
    MERGE
  }
}
