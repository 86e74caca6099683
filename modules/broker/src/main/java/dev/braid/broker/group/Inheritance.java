package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Hold;
import dev.braid.broker.lane.Parking;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ParkedSubKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a delivery's finished parents had parked in its range, until its cursor has that. If it is
 * more than a cursor may hold, errors go first, since the dead letters that are stored already
 * carry them. If it is still too much, the cursor takes the lists of some parents. The others keep
 * theirs until an operator has released enough to make room.
 */
final class Inheritance {
  private static final String DROPPED_ERROR = "see its first dead letter";

  /** Those that are yet to be committed, by parent. */
  private final Map<Long, List<ParkedSubKey>> lists = new LinkedHashMap<>();

  /** The sizes of those that did not fit, by parent. */
  private final Map<Long, Long> deferred = new HashMap<>();

  private final List<Hold> holds = new ArrayList<>();
  private long bytes;
  private boolean proposed;

  // How many sub-keys the cursor had when they were last measured, and their size.
  private int heldCount;
  private long heldBytes;

  /** Says whether the parent's list was taken. */
  boolean add(long parent, List<ParkedSubKey> parked, List<Hold> itsHolds, Parking held) {
    if (proposed) {
      return false;
    }
    lists.put(parent, parked);
    bytes += Parking.bytesOf(parked);
    for (var list : lists.entrySet()) {
      if (roomBeside(held) < 0 && list.getValue().stream().anyMatch(Inheritance::hasLongError)) {
        bytes -= Parking.bytesOf(list.getValue());
        list.setValue(
            list.getValue().stream()
                .map(it -> hasLongError(it) ? it.withError(DROPPED_ERROR) : it)
                .toList());
        bytes += Parking.bytesOf(list.getValue());
      }
    }
    // One list always goes, as its parent could hold it.
    if (roomBeside(held) >= 0 || parked.isEmpty() || (held.isEmpty() && lists.size() == 1)) {
      deferred.remove(parent);
      holds.addAll(itsHolds);
      return true;
    }
    deferred.put(parent, Parking.bytesOf(lists.remove(parent)));
    bytes -= deferred.get(parent);
    return false;
  }

  private static boolean hasLongError(ParkedSubKey parked) {
    return parked.error().length() > DROPPED_ERROR.length();
  }

  private long roomBeside(Parking held) {
    if (heldCount != held.subKeys().size()) {
      heldCount = held.subKeys().size();
      heldBytes = Parking.bytesOf(held.subKeys());
    }
    return Parking.MAX_INHERITED_BYTES - heldBytes - bytes;
  }

  /** Those of the parents whose lists may fit now. */
  List<Long> worthAsking(Set<Long> parents, Parking held) {
    if (!areDeferred(parents)) {
      return parents.stream().filter(it -> !deferred.containsKey(it)).toList();
    }
    return parents.stream()
        .filter(it -> !proposed && (held.isEmpty() || deferred.get(it) <= roomBeside(held)))
        .limit(1)
        .toList();
  }

  /** Whether all of these parents are finished, and wait only for room. */
  boolean areDeferred(Set<Long> parents) {
    return deferred.keySet().containsAll(parents);
  }

  /**
   * What to commit, once the group has finished every parent, even those that are still awaited.
   */
  Optional<Command.Release> propose(long lane, int group, Set<Long> awaited) {
    return areDeferred(awaited) ? proposeLists(lane, group, awaited) : Optional.empty();
  }

  /**
   * What to commit while other parents are unfinished, so that these sub-keys can be released, and
   * any that are parked later in the holds. They keep their errors, so they may take only their
   * parents' share of the room.
   */
  Optional<Command.Release> proposeEarly(LaneInfo lane, int group, Set<Long> awaited) {
    long share = (long) Parking.MAX_INHERITED_BYTES * lists.size();
    return (bytes > 0 || !holds.isEmpty()) && bytes * lane.parents().size() <= share
        ? proposeLists(lane.id(), group, awaited)
        : Optional.empty();
  }

  private Optional<Command.Release> proposeLists(long lane, int group, Set<Long> awaited) {
    if (proposed || lists.isEmpty()) {
      return Optional.empty();
    }
    proposed = true;
    List<ParkedSubKey> parked = lists.values().stream().flatMap(List::stream).toList();
    List<Long> partOf = awaited.isEmpty() ? List.of() : List.copyOf(lists.keySet());
    return Optional.of(new Command.Release(lane, group, parked, partOf, List.copyOf(holds)));
  }

  void onPartCommitted() {
    proposed = false;
    lists.clear();
    holds.clear();
    bytes = 0;
    heldCount = -1;
  }
}
