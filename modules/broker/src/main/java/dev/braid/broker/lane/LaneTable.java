package dev.braid.broker.lane;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;

/** A log's lanes: in one order on every replica, and quick to find for each append. */
final class LaneTable {
  private final Map<Long, Lane> inOrder = new TreeMap<>();
  private final Long2ObjectHashMap<Lane> byId = new Long2ObjectHashMap<>();

  /** Null if it is not here. */
  Lane get(long id) {
    return byId.get(id);
  }

  /** Returns whether it is new. */
  boolean add(Lane lane) {
    byId.put(lane.id(), lane);
    return inOrder.put(lane.id(), lane) == null;
  }

  void remove(Lane lane) {
    byId.remove(lane.id());
    inOrder.remove(lane.id());
  }

  /** In the order of their IDs. */
  Collection<Lane> values() {
    return Collections.unmodifiableCollection(inOrder.values());
  }
}
