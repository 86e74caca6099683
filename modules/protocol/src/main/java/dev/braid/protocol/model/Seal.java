package dev.braid.protocol.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The record that ends the parent lanes and names their children. Both lists are in range order.
 */
public record Seal(
    Kind kind, List<Long> parents, List<LaneInfo> children, String reason, long timeMillis) {
  public enum Kind {
    SPLIT,
    MOVE,
    MERGE
  }

  /**
   * Removes duplicates, by each seal's first parent, since a seal of many lanes is slow to hash.
   */
  public static List<Seal> distinct(Stream<Seal> seals) {
    Map<Long, Seal> byFirstParent = new LinkedHashMap<>();
    seals.forEach(seal -> byFirstParent.putIfAbsent(seal.parents.get(0), seal));
    return List.copyOf(byFirstParent.values());
  }
}
