package dev.braid.sim.check;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Every lane and seal that any node has ever shown, which retention cannot erase. Promise 7. */
public final class Lineage {
  private record Sighting(int topic, int term, boolean sealed, long end) {}

  private final Map<Long, Sighting> sightings = new HashMap<>();
  private final Map<Long, LaneInfo> lanes = new HashMap<>();
  private final Map<Long, Seal> sealOf = new HashMap<>();
  private final List<Long> reusable = new ArrayList<>();
  private final List<Seal> seals = new ArrayList<>();
  private final List<Consumer<NodeReport.OfLane>> watchers = new ArrayList<>();

  /** Shows the watcher each lane as its leader reports it. */
  public void watch(Consumer<NodeReport.OfLane> watcher) {
    watchers.add(watcher);
  }

  /** For a lane that was lost with two disks, so that its ID may be given to another. */
  public void allowReuseOf(long lane) {
    reusable.add(lane);
  }

  public void onView(ClusterView view) {
    view.lanes().forEach(this::onLane);
    view.seals().forEach(this::onSeal);
    for (TopicInfo topic : view.topics()) {
      List<Range> open =
          view.openLanes(topic.id()).stream()
              .map(topic.partitioning().isPresent() ? LaneInfo::place : LaneInfo::range)
              .toList();
      Promise.OWNED.require(
          Range.ALL.isTiledBy(open), () -> topic.name() + "'s open lanes own " + open);
    }
  }

  /** Takes a lane as the leader of its log has it, in some term. A seal never moves or lifts. */
  public void onLed(NodeReport.OfLane lane, int term) {
    watchers.forEach(watcher -> watcher.accept(lane));
    Sighting now = new Sighting(lane.topic(), term, lane.sealed(), lane.endOffset());
    Sighting before = sightings.getOrDefault(lane.lane(), now);
    boolean follows = before.sealed ? now.sealed && now.end == before.end : now.end >= before.end;
    if (term >= before.term) {
      Promise.OWNED.require(
          follows, () -> "lane " + lane.lane() + " went from " + before + " to " + now);
      sightings.put(lane.lane(), now);
    }
  }

  /** The lanes of these topics that were opened, and that no seal has named: rival owners. */
  public List<Long> strays(List<Integer> topics) {
    return sightings.entrySet().stream()
        .filter(it -> topics.contains(it.getValue().topic) && !lanes.containsKey(it.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void onLane(LaneInfo lane) {
    LaneInfo known = lanes.putIfAbsent(lane.id(), lane);
    Promise.OWNED.require(
        known == null || known.equals(lane) || reusable.contains(lane.id()),
        () -> lane + " was " + known);
  }

  private void onSeal(Seal seal) {
    if (!sealOf.containsKey(seal.parents().getFirst())) {
      seals.add(seal);
      seal.children().forEach(this::onLane);
    }
    for (long parent : seal.parents()) {
      Seal known = sealOf.putIfAbsent(parent, seal);
      Promise.OWNED.require(
          known == null || known.children().equals(seal.children()),
          () -> "lane " + parent + " is sealed twice: " + known + " and " + seal);
    }
  }

  /** Whether the message, if it is stored, lies in a known lane that owns its position. */
  public boolean accountsFor(Sent sent) {
    LaneInfo lane = sent.stored == null ? null : lanes.get(sent.stored.lane());
    return sent.stored == null
        || (lane == null ? sent.forfeited : lane.range().contains(sent.position));
  }

  /** Every lane, after all its ancestors. */
  List<LaneInfo> parentsFirst() {
    return lanes.values().stream().sorted(Comparator.comparingLong(LaneInfo::epoch)).toList();
  }

  /** In the order in which they were first seen. */
  public List<Seal> seals() {
    return Collections.unmodifiableList(seals);
  }
}
