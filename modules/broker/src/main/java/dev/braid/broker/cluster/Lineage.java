package dev.braid.broker.cluster;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The metadata's lanes and seals. It hears of seals after the fact, and of parents before their
 * children, so its open lanes always cover each topic exactly, though they may be out of date.
 */
public final class Lineage {
  private final Map<Long, LaneInfo> lanes = new LinkedHashMap<>();
  private final Map<Long, Seal> seals = new LinkedHashMap<>();

  /** By topic, then by the start of their places. */
  private final Map<Integer, TreeMap<Long, LaneInfo>> open = new TreeMap<>();

  /** How many lanes each topic has, sealed ones included. */
  private final Map<Integer, Integer> counts = new TreeMap<>();

  private long changes;
  private long restores;

  Lineage() {}

  /** It rises whenever a lane is added, sealed or removed. */
  public long changes() {
    return changes;
  }

  /** How often it has been replaced whole. */
  public long restores() {
    return restores;
  }

  void restore(ClusterView view) {
    changes++;
    restores++;
    Stream.of(lanes, seals, open, counts).forEach(Map::clear);
    Set<Long> listed = view.lanes().stream().map(LaneInfo::id).collect(Collectors.toSet());
    for (Seal seal : view.seals()) {
      seal.parents().stream().filter(listed::contains).forEach(parent -> seals.put(parent, seal));
    }
    view.lanes().forEach(this::add);
  }

  void add(LaneInfo lane) {
    changes++;
    lanes.put(lane.id(), lane);
    counts.merge(lane.topic(), 1, Integer::sum);
    if (!seals.containsKey(lane.id())) {
      check(
          open.computeIfAbsent(lane.topic(), topic -> new TreeMap<>())
                  .put(lane.place().start(), lane)
              == null,
          "open lanes do not overlap");
    }
  }

  void seal(Seal seal) {
    for (long parent : seal.parents()) {
      LaneInfo lane = lanes.get(parent);
      seals.put(parent, seal);
      open.get(lane.topic()).remove(lane.place().start());
    }
    seal.children().forEach(this::add);
  }

  void retire(long lane) {
    changes++;
    seals.remove(lane);
    counts.merge(lanes.remove(lane).topic(), -1, Integer::sum);
  }

  void deleteTopic(int topic) {
    changes++;
    open.remove(topic);
    counts.remove(topic);
    lanes.values().removeIf(lane -> lane.topic() == topic);
    seals.keySet().retainAll(lanes.keySet());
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

  /** Whether it has that very lane. A log that has lost two disks may give an ID to a second. */
  public boolean lists(LaneInfo lane) {
    return lane.equals(lanes.get(lane.id()));
  }

  /** Whether that parent of the child was lost, and its ID is listed for another lane. */
  public boolean isReused(long parent, LaneInfo child) {
    LaneInfo listed = lanes.get(parent);
    return listed != null
        && (listed.topic() != child.topic()
            || listed.epoch() >= child.epoch()
            || !listed.range().overlaps(child.range()));
  }

  /** Whether the seal follows on from the open lanes. */
  boolean maySeal(Seal seal) {
    return seal.parents().stream().allMatch(this::isOpen)
        && seal.children().stream().noneMatch(child -> hasLane(child.id()))
        && seal.parents().stream().noneMatch(id -> isReused(id, seal.children().getFirst()))
        && new Range(
                seal.children().getFirst().range().start(), seal.children().getLast().range().end())
            .isTiledBy(seal.parents().stream().map(id -> lanes.get(id).range()).toList());
  }

  public boolean isOpen(long lane) {
    return lanes.containsKey(lane) && !seals.containsKey(lane);
  }

  public Optional<Seal> sealOf(long lane) {
    return Optional.ofNullable(seals.get(lane));
  }

  public Collection<Long> sealedLanes() {
    return seals.keySet();
  }

  /** Of a topic's lanes, sealed ones included. */
  public int count(int topic) {
    return counts.getOrDefault(topic, 0);
  }

  /** In range order. */
  public Collection<LaneInfo> openLanes(int topic) {
    return open.containsKey(topic) ? open.get(topic).values() : List.of();
  }

  /**
   * Whether it has yet to hear of that lane's birth: it has an ancestor as open, or no such topic.
   */
  public boolean precedes(LaneInfo lane) {
    return !open.containsKey(lane.topic())
        || open.get(lane.topic()).floorEntry(lane.place().start()).getValue().epoch()
            < lane.epoch();
  }

  /** Of a topic that is listed. */
  public LaneInfo openLaneAt(int topic, long position) {
    return open.get(topic).floorEntry(position).getValue();
  }

  /** The open lanes in the range of the starting lane that has this position. None spans two. */
  public Collection<LaneInfo> openLanesAround(int topic, long position) {
    if (!open.containsKey(topic)) {
      return List.of();
    }
    Range root = open.get(topic).floorEntry(position).getValue().origin().root();
    return open.get(topic).subMap(root.start(), root.end()).values();
  }
}
