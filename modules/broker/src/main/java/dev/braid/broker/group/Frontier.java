package dev.braid.broker.group;

import dev.braid.protocol.model.Range;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Which of a log's deliveries need attention, so that a group far behind costs no more than one
 * that keeps up. A delivery goes one way through three states:
 *
 * <ul>
 *   <li><b>dormant</b>: it waits for parents, and is not at the front of its family here. It has no
 *       leases, and asks its parents only in its turn.
 *   <li><b>active</b>: it is released, or about to be.
 *   <li><b>finished</b>: it has nothing left to send, and no worker.
 * </ul>
 */
final class Frontier {
  /**
   * A family's front is whole generations, and at least this many lanes. Their workers have leases
   * already, so a run of short-lived lanes adds no round trips.
   */
  private static final int FRONT_LANES = 16;

  /** How many of a group's dormant deliveries have their turn in each tick. */
  private static final int TURNS_PER_TICK = 4;

  /**
   * A tick tends so many of the active deliveries that are furthest behind, and so many in turn.
   */
  private static final int TENDED_PER_TICK = 512;

  private static final Comparator<LaneDelivery> BY_LANE =
      Comparator.<LaneDelivery>comparingLong(delivery -> delivery.lane.id())
          .thenComparingInt(delivery -> delivery.group.id());

  private static final Comparator<LaneDelivery> BY_EPOCH =
      Comparator.<LaneDelivery>comparingLong(delivery -> delivery.lane.info().epoch())
          .thenComparing(BY_LANE);

  /** One group's reading of the descendants of one starting lane. */
  private record Family(int group, Range root) {
    static Family of(LaneDelivery delivery) {
      return new Family(delivery.group.id(), delivery.lane.info().origin().root());
    }
  }

  private final Map<Family, NavigableSet<LaneDelivery>> waiting = new HashMap<>();
  private final Set<Family> changedFamilies = new LinkedHashSet<>();

  /** By group, in the order of their turns. */
  private final Map<Integer, SequencedSet<LaneDelivery>> dormant = new TreeMap<>();

  private final Set<LaneDelivery> active = new TreeSet<>(BY_LANE);
  private List<LaneDelivery> activeList = List.of();
  private int nextToTend;

  /** As of the last {@link #advance}. */
  List<LaneDelivery> active() {
    return activeList;
  }

  /**
   * Those that this tick is to tend, the furthest behind first, to choose its helpers. With
   * thousands, a tick of all would delay commits, and backlogs would then be read ever more slowly.
   */
  Collection<LaneDelivery> takeTurnsToTend() {
    List<LaneDelivery> byWork = byWork();
    if (byWork.size() <= 2 * TENDED_PER_TICK) {
      return byWork;
    }
    Set<LaneDelivery> chosen = new LinkedHashSet<>(byWork.subList(0, TENDED_PER_TICK));
    for (int i = 0; i < TENDED_PER_TICK; i++) {
      nextToTend = (nextToTend + 1) % activeList.size();
      chosen.add(activeList.get(nextToTend));
    }
    return chosen;
  }

  /** Each one's work is estimated only once. */
  private List<LaneDelivery> byWork() {
    record Behind(LaneDelivery delivery, long nanos) {}
    return activeList.stream()
        .map(
            it ->
                new Behind(
                    it,
                    it.senders().stream().mapToLong(SliceSender::workNanos).max().orElseThrow()))
        .sorted(Comparator.comparingLong(it -> -it.nanos))
        .map(Behind::delivery)
        .toList();
  }

  /**
   * A new delivery has the next turn, in case it is free to go and another branch holds the front.
   */
  void add(LaneDelivery delivery) {
    if (!delivery.waitingFor.isEmpty()) {
      waiting.computeIfAbsent(Family.of(delivery), _ -> new TreeSet<>(BY_EPOCH)).add(delivery);
      dormant.computeIfAbsent(delivery.group.id(), _ -> new LinkedHashSet<>()).addFirst(delivery);
      changedFamilies.add(Family.of(delivery));
    }
  }

  /** Its parents or its slices may have changed. */
  void update(LaneDelivery delivery) {
    if (delivery.waitingFor.isEmpty() || delivery.hasInheritedInPart()) {
      stopWaiting(delivery);
      active.add(delivery);
    }
  }

  void remove(LaneDelivery delivery) {
    stopWaiting(delivery);
    active.remove(delivery);
  }

  private void stopWaiting(LaneDelivery delivery) {
    Family family = Family.of(delivery);
    if (waiting.containsKey(family) && waiting.get(family).remove(delivery)) {
      changedFamilies.add(family);
      wake(delivery);
    }
  }

  private void wake(LaneDelivery delivery) {
    Set<LaneDelivery> ofGroup = dormant.get(delivery.group.id());
    if (ofGroup != null && ofGroup.remove(delivery)) {
      active.add(delivery);
      dormant.remove(delivery.group.id(), Set.of());
    }
  }

  /** Activates the deliveries that have come to the front, and drops those that have finished. */
  void advance() {
    for (Family family : changedFamilies) {
      NavigableSet<LaneDelivery> deliveries = waiting.get(family);
      if (deliveries.isEmpty()) {
        waiting.remove(family);
      } else {
        long lastEpoch =
            deliveries.stream().limit(FRONT_LANES).toList().getLast().lane.info().epoch();
        deliveries.stream()
            .takeWhile(delivery -> delivery.lane.info().epoch() <= lastEpoch)
            .forEach(this::wake);
      }
    }
    changedFamilies.clear();
    active.removeIf(Frontier::isFinished);
    activeList = List.copyOf(active);
  }

  private static boolean isFinished(LaneDelivery delivery) {
    return delivery.hasFinished(Range.ALL)
        && delivery.senders().stream().allMatch(sender -> sender.worker == 0);
  }

  /** Visits a few dormant deliveries of each group that has workers, round robin. */
  void takeTurns(Consumer<LaneDelivery> action) {
    for (SequencedSet<LaneDelivery> deliveries : dormant.values()) {
      int turns =
          deliveries.getFirst().members().isLive()
              ? Math.min(TURNS_PER_TICK, deliveries.size())
              : 0;
      for (; turns > 0; turns--) {
        deliveries.addLast(deliveries.removeFirst());
        action.accept(deliveries.getLast());
      }
    }
  }
}
