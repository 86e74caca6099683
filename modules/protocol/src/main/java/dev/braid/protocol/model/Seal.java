package dev.braid.protocol.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** These lanes end here, and those lanes follow. Parents and children are each in range order. */
public record Seal(
    Kind kind, List<Long> parents, List<LaneInfo> children, String reason, long timeMillis) {
  public enum Kind {
    SPLIT,
    MOVE,
    MERGE
  }

  /** The same, as the seal of only these of its parents. */
  public Seal ofOnly(List<Long> lanes) {
    return new Seal(
        kind, parents.stream().filter(lanes::contains).toList(), children, reason, timeMillis);
  }

  /**
   * Each seal once. They are told apart by their first parents, since a wide one is slow to hash.
   */
  public static List<Seal> distinct(Stream<Seal> seals) {
    Map<Long, Seal> byFirstParent = new LinkedHashMap<>();
    seals.forEach(seal -> byFirstParent.putIfAbsent(seal.parents.get(0), seal));
    return List.copyOf(byFirstParent.values());
  }
}
