package dev.braid.bench.check;

import dev.braid.bench.check.Tally.GroupLane;
import dev.braid.bench.check.Tally.Reading;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Lineage.Seal;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Promises 3 and 7, which concern lanes and so can be judged only once every shard is in. */
final class LineageCheck {
  private final Timeline timeline;
  private final Tally tally;
  private final Map<Long, Lane> lanes;

  LineageCheck(Timeline timeline, Tally tally) {
    this.timeline = timeline;
    this.tally = tally;
    this.lanes = timeline.lineage().byId();
  }

  void run() {
    checkOwnership();
    for (int group = 0; group <= timeline.rereadGroup(); group++) {
      checkParentsFirst(group);
    }
  }

  /** The roots own every position once, and each seal hands on exactly what its parents owned. */
  private void checkOwnership() {
    Lineage lineage = timeline.lineage();
    requireTiling("the starting lanes", lineage.roots(), Span.EVERY_POSITION);
    requireTiling("the lanes open at the end", lineage.open(), Span.EVERY_POSITION);
    Set<Long> sealed = new HashSet<>();
    for (Seal seal : lineage.seals()) {
      String name = "the seal of lanes " + seal.parents();
      List<Lane> parents = known(seal.parents());
      if (parents.size() < seal.parents().size() || !Collections.disjoint(sealed, seal.parents())) {
        tally.violated(Violation.UNOWNED_RANGES, () -> name + " ends a lane that was not open");
        continue;
      }
      sealed.addAll(seal.parents());
      Span whole = new Span(parents.getFirst().range().start(), parents.getLast().range().end());
      requireTiling("the parents in " + name, parents, whole);
      requireTiling("the children in " + name, known(seal.children()), whole);
    }
  }

  private List<Lane> known(List<Long> ids) {
    return ids.stream()
        .map(lanes::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(lane -> lane.range().start()))
        .toList();
  }

  private void requireTiling(String what, List<Lane> parts, Span whole) {
    long next = whole.start();
    for (int i = 0; i <= parts.size(); i++) {
      long start = i < parts.size() ? parts.get(i).range().start() : whole.end();
      if (start != next) {
        String flaw =
            start > next
                ? " leave " + new Span(next, start).hex() + " with no lane"
                : " give " + new Span(start, next).hex() + " a lane too many";
        tally.violated(Violation.UNOWNED_RANGES, () -> what + flaw);
      }
      next = i < parts.size() ? parts.get(i).range().end() : next;
    }
  }

  private void checkParentsFirst(int group) {
    Map<Long, Optional<Sighting>> memo = new HashMap<>();
    Wording words = new Wording(timeline);
    for (Lane lane : timeline.lineage().lanes()) {
      Reading reading = tally.readings().get(new GroupLane(group, lane.id()));
      Optional<Sighting> last = lastOfAncestors(group, lane, memo);
      if (reading != null
          && last.isPresent()
          && timeline.isSurelyBefore(reading.first(), last.get())) {
        tally.violated(
            Violation.CHILD_BEFORE_PARENT,
            () ->
                words.of(reading.first()) + " came before its ancestor's " + words.of(last.get()));
      }
    }
  }

  /** The latest first delivery from any ancestor, through lanes that were empty too. */
  private Optional<Sighting> lastOfAncestors(
      int group, Lane lane, Map<Long, Optional<Sighting>> memo) {
    if (memo.putIfAbsent(lane.id(), Optional.empty()) == null) {
      List<Sighting> candidates = new ArrayList<>();
      for (Lane parent : known(lane.parents())) {
        lastOfAncestors(group, parent, memo).ifPresent(candidates::add);
        Optional.ofNullable(tally.readings().get(new GroupLane(group, parent.id())))
            .map(Reading::last)
            .ifPresent(candidates::add);
      }
      memo.put(lane.id(), candidates.stream().max(Comparator.comparingLong(Sighting::at)));
    }
    return memo.get(lane.id());
  }
}
