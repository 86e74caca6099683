package dev.braid.broker.controller;

import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.Lineage;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The lanes and seals of both sides of a {@link Fork}. A lane that only one side lists was either
 * born there, or retired by the other. Its epoch says which.
 */
final class LineageMerge {
  private final Lineage ours;
  private final Lineage theirs;
  private final Map<Long, LaneInfo> lanes = new LinkedHashMap<>();
  private final Map<Long, Seal> seals = new LinkedHashMap<>();

  LineageMerge(Fork fork, Set<Integer> topics, LogReports reports) throws ConflictException {
    ours = fork.ofController().lineage();
    theirs = fork.ofNode().lineage();
    take(ours, theirs, topics);
    take(theirs, ours, topics);
    checkOwners(topics);
    checkAgainst(reports, topics);
  }

  List<LaneInfo> lanes() {
    return List.copyOf(lanes.values());
  }

  List<Seal> seals() {
    return Seal.distinct(seals.values().stream());
  }

  private void take(Lineage side, Lineage other, Set<Integer> topics) throws ConflictException {
    for (LaneInfo lane : side.lanes()) {
      if (topics.contains(lane.topic()) && (other.hasLane(lane.id()) || other.precedes(lane))) {
        Optional<Seal> seal = side.sealOf(lane.id());
        seal.ifPresent(it -> seals.putIfAbsent(lane.id(), it));
        if (!lanes.computeIfAbsent(lane.id(), _ -> lane).equals(lane)
            || seal.filter(it -> !it.equals(seals.get(lane.id()))).isPresent()) {
          throw new ConflictException("lane " + lane.id() + " has had another past");
        }
      }
    }
  }

  private void checkOwners(Set<Integer> topics) throws ConflictException {
    Map<Integer, List<Range>> open = new HashMap<>();
    lanes.values().stream()
        .filter(lane -> isOpen(lane.id()))
        .sorted(Comparator.comparingLong(lane -> lane.range().start()))
        .forEach(
            lane -> open.computeIfAbsent(lane.topic(), _ -> new ArrayList<>()).add(lane.range()));
    if (!topics.stream().allMatch(it -> Range.ALL.isTiledBy(open.getOrDefault(it, List.of())))) {
      throw new ConflictException("a lane has been sealed in two ways");
    }
  }

  /** A log that has lost two disks too would stop each of its leaders, once it was contradicted. */
  private void checkAgainst(LogReports reports, Set<Integer> topics) throws ConflictException {
    for (LaneInfo lane : Stream.concat(ours.lanes().stream(), lanes.values().stream()).toList()) {
      boolean ends = ours.sealOf(lane.id()).isEmpty() && !isOpen(lane.id());
      boolean begins = !ours.hasLane(lane.id());
      if (topics.contains(lane.topic())
          && ((ends && reports.deniesSealOf(lane)) || (begins && reports.deniesBirthOf(lane)))) {
        throw new ConflictException(
            "log " + lane.log() + " has lost what it knows of lane " + lane.id());
      }
    }
  }

  private boolean isOpen(long lane) {
    return lanes.containsKey(lane) && !seals.containsKey(lane);
  }
}
