package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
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
 * Which of a log's deliveries need attention. A group that is far behind costs no more than one
 * that keeps up, and idle lanes and stopped groups cost almost nothing. A delivery is in one state:
 *
 * <ul>
 *   <li><b>dormant</b>: it waits for parents, and is not at the front of its lineage here. It has
 *       no leases, and asks its parents only in its turn.
 *   <li><b>busy</b>: it is visited at each commit and each tick.
 *   <li><b>idle</b>: it is visited only to renew its lease, or to ask its parents.
 *   <li><b>unattended</b>: its group has no workers. It is not visited until the group has.
 *   <li><b>finished</b>: it has nothing left to send, and no worker.
 * </ul>
 *
 * <pre>
 * dormant ──▶ busy ◀──▶ idle, unattended or finished
 * </pre>
 */
final class Frontier {
  /**
   * The front of a lineage is whole generations, and at least this many lanes. Their workers have
   * leases already, so a run of short-lived lanes adds no round trips.
   */
  private static final int FRONT_LANES = 16;

  /** How many of a group's dormant deliveries have their turn in each tick. */
  private static final int TURNS_PER_TICK = 4;

  private static final Comparator<LaneDelivery> BY_EPOCH =
      Comparator.<LaneDelivery>comparingLong(delivery -> delivery.lane().info().epoch())
          .thenComparingLong(delivery -> delivery.lane().id());

  /** One group's reading of the descendants of one starting lane. */
  private record Family(int group, Range root) {
    static Family of(LaneDelivery delivery) {
      return new Family(delivery.group(), delivery.lane().info().origin().root());
    }
  }

  /** The deliveries that have unfinished parents, whatever their state. */
  private final Map<Family, NavigableSet<LaneDelivery>> waiting = new HashMap<>();

  private final Set<Family> changedFamilies = new LinkedHashSet<>();

  /** By group, in the order of their turns. */
  private final Map<Integer, SequencedSet<LaneDelivery>> dormant = new TreeMap<>();

  private final Set<LaneDelivery> busy = new LinkedHashSet<>();
  private final SequencedSet<LaneDelivery> idle = new LinkedHashSet<>();

  /** By group. */
  private final Map<Integer, SequencedSet<LaneDelivery>> unattended = new TreeMap<>();

  /** By lane, all deliveries but the unattended. */
  private final Map<Long, List<LaneDelivery>> attended = new HashMap<>();

  /** A copy of {@link #busy} that is safe to iterate over; null if that has changed since. */
  private List<LaneDelivery> busyCopy;

  List<LaneDelivery> busy() {
    busyCopy = busyCopy == null ? List.copyOf(busy) : busyCopy;
    return busyCopy;
  }

  List<LaneDelivery> idle() {
    return List.copyOf(idle);
  }

  /** Up to this many idle deliveries, round robin. */
  List<LaneDelivery> nextIdle(int count) {
    List<LaneDelivery> next = idle.stream().limit(count).toList();
    next.forEach(idle::addLast);
    return next;
  }

  /** A lane's deliveries, but for those of groups that are known to have no workers. */
  List<LaneDelivery> attended(Lane lane) {
    return attended.getOrDefault(lane.id(), List.of());
  }

  /** A new delivery has the next turn, in case it is free to go and others hold the front. */
  void add(LaneDelivery delivery) {
    attend(delivery);
    if (!delivery.subscription().unfinishedParents().isEmpty()) {
      waiting.computeIfAbsent(Family.of(delivery), _ -> new TreeSet<>(BY_EPOCH)).add(delivery);
      dormant.computeIfAbsent(delivery.group(), _ -> new LinkedHashSet<>()).addFirst(delivery);
      changedFamilies.add(Family.of(delivery));
    }
  }

  /** Its parents or its slices may have changed. */
  void update(LaneDelivery delivery) {
    if (delivery.subscription().unfinishedParents().isEmpty()) {
      stopWaiting(delivery);
      removeFrom(dormant, delivery);
      makeBusy(delivery);
    }
    wake(delivery);
  }

  /** Makes an idle or unattended delivery busy. */
  void wake(LaneDelivery delivery) {
    if (!busy.contains(delivery) && (idle.contains(delivery) || isIn(unattended, delivery))) {
      makeBusy(delivery);
    }
  }

  private void makeBusy(LaneDelivery delivery) {
    idle.remove(delivery);
    if (removeFrom(unattended, delivery)) {
      attend(delivery);
    }
    busyCopy = busy.add(delivery) ? null : busyCopy;
  }

  void remove(LaneDelivery delivery) {
    stopWaiting(delivery);
    removeFrom(dormant, delivery);
    removeFrom(unattended, delivery);
    unattend(delivery);
    idle.remove(delivery);
    busy.remove(delivery);
    busyCopy = null;
  }

  private void stopWaiting(LaneDelivery delivery) {
    Family family = Family.of(delivery);
    if (waiting.containsKey(family) && waiting.get(family).remove(delivery)) {
      changedFamilies.add(family);
    }
  }

  /** Wakes the dormant deliveries that have come to the front. */
  void advance() {
    for (Family family : changedFamilies) {
      NavigableSet<LaneDelivery> deliveries = waiting.get(family);
      if (deliveries.isEmpty()) {
        waiting.remove(family);
        continue;
      }
      int lastEpoch =
          deliveries.stream().limit(FRONT_LANES).toList().getLast().lane().info().epoch();
      deliveries.stream()
          .takeWhile(delivery -> delivery.lane().info().epoch() <= lastEpoch)
          .filter(delivery -> removeFrom(dormant, delivery))
          .forEach(this::makeBusy);
    }
    changedFamilies.clear();
  }

  /** Stops visiting a busy delivery at each commit and tick, if it has no need of that. */
  void restIfQuiet(LaneDelivery delivery) {
    if (delivery.isUnattended() && delivery.subscription().isReleased() && !delivery.isFinished()) {
      unattended.computeIfAbsent(delivery.group(), _ -> new LinkedHashSet<>()).add(delivery);
      unattend(delivery);
    } else if (delivery.subscription().isReleased() ? delivery.isIdle() : delivery.isUnattended()) {
      idle.add(delivery);
    } else if (!delivery.isFinished()) {
      return;
    }
    check(busy.remove(delivery), "only a busy delivery comes to rest");
    busyCopy = null;
  }

  /** Wakes the deliveries of each group that has gained its first worker. */
  void wakeAttended() {
    for (SequencedSet<LaneDelivery> ofGroup : List.copyOf(unattended.values())) {
      if (ofGroup.getFirst().members().isLive()) {
        List.copyOf(ofGroup).forEach(this::makeBusy);
      }
    }
  }

  /** Visits a few dormant deliveries of each group that has workers, round robin. */
  void takeTurns(Consumer<LaneDelivery> action) {
    for (SequencedSet<LaneDelivery> ofGroup : dormant.values()) {
      boolean live = ofGroup.getFirst().members().isLive();
      for (int turns = live ? Math.min(TURNS_PER_TICK, ofGroup.size()) : 0; turns > 0; turns--) {
        ofGroup.addLast(ofGroup.removeFirst());
        action.accept(ofGroup.getLast());
      }
    }
  }

  private void attend(LaneDelivery delivery) {
    attended.computeIfAbsent(delivery.lane().id(), _ -> new ArrayList<>()).add(delivery);
  }

  private void unattend(LaneDelivery delivery) {
    attended.computeIfPresent(
        delivery.lane().id(),
        (_, ofLane) -> ofLane.remove(delivery) && ofLane.isEmpty() ? null : ofLane);
  }

  private static boolean isIn(
      Map<Integer, SequencedSet<LaneDelivery>> byGroup, LaneDelivery delivery) {
    Set<LaneDelivery> ofGroup = byGroup.get(delivery.group());
    return ofGroup != null && ofGroup.contains(delivery);
  }

  private static boolean removeFrom(
      Map<Integer, SequencedSet<LaneDelivery>> byGroup, LaneDelivery delivery) {
    Set<LaneDelivery> ofGroup = byGroup.get(delivery.group());
    boolean removed = ofGroup != null && ofGroup.remove(delivery);
    if (removed && ofGroup.isEmpty()) {
      byGroup.remove(delivery.group());
    }
    return removed;
  }
}
