package dev.braid.broker.lane;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A log's lanes. They are listed in order of ID, so that every replica visits them alike, and found
 * by hash, since that is done for every message.
 */
final class LaneTable {
  private final Map<Long, Lane> inOrder = new TreeMap<>();
  private final Long2ObjectHashMap<Lane> byId = new Long2ObjectHashMap<>();

  /** Null if the lane is not in this log. */
  @Nullable Lane get(long id) {
    return byId.get(id);
  }

  /** Returns false if a lane with the same ID was replaced. */
  boolean add(Lane lane) {
    inOrder.put(lane.id(), lane);
    return byId.put(lane.id(), lane) == null;
  }

  void remove(long id) {
    inOrder.remove(id);
    byId.remove(id);
  }

  void removeIf(Predicate<Lane> condition) {
    inOrder.values().stream().filter(condition).toList().forEach(lane -> remove(lane.id()));
  }

  Set<Long> ids() {
    return Collections.unmodifiableSet(inOrder.keySet());
  }

  Collection<Lane> values() {
    return Collections.unmodifiableCollection(inOrder.values());
  }
}
