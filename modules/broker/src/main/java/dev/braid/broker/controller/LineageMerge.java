package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.Strays;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds to the controller's lineage the lanes and seals that a node or a log knows. Where the open
 * lanes then overlap or leave a gap, all that descend from that starting lane are merged into a new
 * one. So each lane that has messages stays listed, and each position has one owner.
 */
final class LineageMerge {
  private record Root(int topic, Range range) {
    Root(LaneInfo lane) {
      this(lane.topic(), lane.origin().root());
    }
  }

  private final Lineage ours;
  private final Set<Integer> topics;
  private final long nowMillis;
  private final Map<Long, LaneInfo> lanes = new LinkedHashMap<>();
  private final Map<Long, Seal> seals = new LinkedHashMap<>();

  /** The lane with the highest epoch that either side knows, be it kept or not. */
  private final Map<Root, LaneInfo> newest = new LinkedHashMap<>();

  private long lastLaneNumber;

  private LineageMerge(ClusterMetadata ours, Set<Integer> topics, long nowMillis) {
    this.ours = ours.lineage();
    this.topics = topics;
    this.nowMillis = nowMillis;
    this.lastLaneNumber = ours.lastLaneNumber();
  }

  /**
   * A lane that only one side lists was either born there, or retired by the other. Its epoch says
   * which, unless both sides have sealed. If it is wrongly left out, its log reports it as a stray.
   */
  static LineageMerge of(Fork fork, Set<Integer> topics, LogReports reports, long nowMillis)
      throws ConflictException {
    var merge = new LineageMerge(fork.ofController(), topics, nowMillis);
    Lineage ours = merge.ours;
    Lineage theirs = fork.ofNode().lineage();
    merge.lastLaneNumber = Math.max(merge.lastLaneNumber, fork.ofNode().lastLaneNumber());
    merge.take(ours, it -> theirs.lists(it) || theirs.precedes(it) || reports.isLed(it.log()));
    merge.take(theirs, it -> ours.lists(it) || ours.precedes(it));
    merge.giveEachPositionOneOwner(Set.of());
    return merge;
  }

  /** A log knows best which lane it has under an ID. */
  static LineageMerge of(ClusterMetadata metadata, Strays strays, long nowMillis)
      throws ConflictException {
    Set<Integer> topics = metadata.topics().stream().map(TopicInfo::id).collect(Collectors.toSet());
    var merge = new LineageMerge(metadata, topics, nowMillis);
    merge.take(merge.ours, _ -> true);
    for (LaneInfo lane : strays.lanes()) {
      merge.note(lane);
      merge.lanes.put(lane.id(), lane);
      merge.seals.remove(lane.id());
      strays.seals().stream()
          .filter(seal -> seal.parents().contains(lane.id()))
          .forEach(seal -> merge.seals.put(lane.id(), seal));
    }
    merge.giveEachPositionOneOwner(
        strays.ended().stream().map(Root::new).collect(Collectors.toSet()));
    return merge;
  }

  List<LaneInfo> lanes() {
    return List.copyOf(lanes.values());
  }

  /** No seal names a parent that is open here, or that another seal has ended. */
  List<Seal> seals() {
    Map<Seal, List<Long>> ended = new LinkedHashMap<>();
    seals.forEach((lane, seal) -> ended.computeIfAbsent(seal, _ -> new ArrayList<>()).add(lane));
    return ended.entrySet().stream().map(it -> it.getKey().ofOnly(it.getValue())).toList();
  }

  long lastLaneNumber() {
    return lastLaneNumber;
  }

  private void take(Lineage side, Predicate<LaneInfo> isKept) {
    for (LaneInfo lane : side.lanes()) {
      if (topics.contains(lane.topic())) {
        note(lane);
        if (isKept.test(lane) && lanes.computeIfAbsent(lane.id(), _ -> lane).equals(lane)) {
          side.sealOf(lane.id()).ifPresent(seal -> seals.putIfAbsent(lane.id(), seal));
        }
      }
    }
  }

  private void note(LaneInfo lane) {
    newest.merge(new Root(lane), lane, (one, other) -> other.epoch() > one.epoch() ? other : one);
  }

  private void giveEachPositionOneOwner(Set<Root> withEndedLanes) throws ConflictException {
    Map<Root, List<LaneInfo>> families =
        lanes.values().stream().collect(Collectors.groupingBy(Root::new));
    Map<Integer, List<Root>> roots =
        newest.keySet().stream().collect(Collectors.groupingBy(Root::topic));
    for (List<Root> ofTopic : roots.values()) {
      if (!isTiled(Range.ALL, ofTopic.stream().map(Root::range))) {
        throw new ConflictException("two topics have had one ID");
      }
    }
    for (Root root : newest.keySet()) {
      List<LaneInfo> family = families.getOrDefault(root, List.of());
      if (withEndedLanes.contains(root)
          || !isTiled(root.range, family.stream().filter(this::isOpen).map(LaneInfo::place))) {
        mergeAll(newest.get(root), family);
      }
    }
  }

  private static boolean isTiled(Range whole, Stream<Range> parts) {
    return whole.isTiledBy(parts.sorted(Comparator.comparingLong(Range::start)).toList());
  }

  /**
   * The controller numbers the child, as it does a starting lane. The child also follows each
   * sealed lane whose children are lost.
   */
  private void mergeAll(LaneInfo last, List<LaneInfo> family) {
    Set<Long> followed =
        family.stream().flatMap(it -> it.parents().stream()).collect(Collectors.toSet());
    List<Long> parents =
        family.stream()
            .filter(it -> isOpen(it) || !followed.contains(it.id()))
            .sorted(Comparator.comparingLong(it -> it.range().start()))
            .map(LaneInfo::id)
            .toList();
    lastLaneNumber += 2;
    Range root = last.origin().root();
    var origin = new LaneInfo.Origin(root, last.log(), 0, 0);
    long id = Ids.of(lastLaneNumber, last.log());
    var child = new LaneInfo(id, last.topic(), root, last.epoch() + 1, parents, origin);
    List<Long> open = parents.stream().filter(it -> !seals.containsKey(it)).toList();
    var seal = new Seal(Seal.Kind.MERGE, open, List.of(child), "after a rollback", nowMillis);
    open.forEach(parent -> seals.put(parent, seal));
    lanes.put(id, child);
  }

  private boolean isOpen(LaneInfo lane) {
    return !seals.containsKey(lane.id());
  }
}
