package dev.braid.broker.cluster;

import static dev.braid.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The lanes and seals in the metadata. Seals are recorded after they commit, and parents before
 * their children, so the open lanes always cover each topic exactly, though they may be out of
 * date.
 */
public final class Lineage {
  private final Map<Long, LaneInfo> lanes = new LinkedHashMap<>();
  private final Map<Long, Seal> seals = new LinkedHashMap<>();

  /** By topic, then by the start of their ranges. */
  private final Map<Integer, TreeMap<Long, LaneInfo>> open = new TreeMap<>();

  private final Map<Integer, Set<Long>> sealedByLog = new HashMap<>();

  Lineage() {}

  void restore(ClusterView view) {
    Stream.of(lanes, seals, open, sealedByLog).forEach(Map::clear);
    Set<Long> listed = view.lanes().stream().map(LaneInfo::id).collect(Collectors.toSet());
    for (Seal seal : view.seals()) {
      seal.parents().stream().filter(listed::contains).forEach(parent -> putSeal(parent, seal));
    }
    view.lanes().forEach(this::add);
  }

  void add(LaneInfo lane) {
    lanes.put(lane.id(), lane);
    if (!seals.containsKey(lane.id())) {
      check(
          open.computeIfAbsent(lane.topic(), topic -> new TreeMap<>())
                  .put(lane.range().start(), lane)
              == null,
          "open lanes do not overlap");
    }
  }

  void seal(Seal seal) {
    for (long parent : seal.parents()) {
      LaneInfo lane = requireNonNull(lanes.get(parent));
      putSeal(parent, seal);
      requireNonNull(open.get(lane.topic())).remove(lane.range().start());
    }
    seal.children().forEach(this::add);
  }

  private void putSeal(long parent, Seal seal) {
    seals.put(parent, seal);
    sealedByLog.computeIfAbsent(Ids.logOf(parent), _ -> new LinkedHashSet<>()).add(parent);
  }

  void retire(long lane) {
    Optional.ofNullable(sealedByLog.get(Ids.logOf(lane))).ifPresent(ofLog -> ofLog.remove(lane));
    seals.remove(lane);
    lanes.remove(lane);
  }

  void deleteTopic(int topic) {
    open.remove(topic);
    lanes.values().removeIf(lane -> lane.topic() == topic);
    seals.keySet().retainAll(lanes.keySet());
    sealedByLog.values().forEach(ofLog -> ofLog.retainAll(seals.keySet()));
  }

  List<Seal> seals() {
    return Seal.distinct(seals.values().stream());
  }

  public Collection<LaneInfo> lanes() {
    return lanes.values();
  }

  public Optional<LaneInfo> lane(long id) {
    return Optional.ofNullable(lanes.get(id));
  }

  public boolean hasLane(long id) {
    return lanes.containsKey(id);
  }

  public boolean isOpen(long lane) {
    return lanes.containsKey(lane) && !seals.containsKey(lane);
  }

  public Optional<Seal> sealOf(long lane) {
    return Optional.ofNullable(seals.get(lane));
  }

  public Collection<Long> sealedLanesOf(int log) {
    return sealedByLog.getOrDefault(log, Set.of());
  }

  /** In range order. */
  public Collection<LaneInfo> openLanes(int topic) {
    return open.containsKey(topic) ? open.get(topic).values() : List.of();
  }
}
