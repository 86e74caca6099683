package dev.braid.broker.group;

import dev.braid.protocol.model.Range;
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
 * Which of a log's feeds need attention, so that a group far behind costs no more than one that
 * keeps up. A feed goes one way through three states:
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

  /** How many of a group's dormant feeds have their turn in each tick. */
  private static final int TURNS_PER_TICK = 4;

  private static final Comparator<Feed> BY_LANE =
      Comparator.<Feed>comparingLong(feed -> feed.lane.id())
          .thenComparingInt(feed -> feed.group.id());

  private static final Comparator<Feed> BY_EPOCH =
      Comparator.<Feed>comparingLong(feed -> feed.lane.info().epoch()).thenComparing(BY_LANE);

  /** One group's reading of the descendants of one starting lane. */
  private record Family(int group, Range root) {
    static Family of(Feed feed) {
      return new Family(feed.group.id(), feed.lane.info().origin().root());
    }
  }

  private final Map<Family, NavigableSet<Feed>> waiting = new HashMap<>();
  private final Set<Family> changedFamilies = new LinkedHashSet<>();

  /** By group, in the order of their turns. */
  private final Map<Integer, SequencedSet<Feed>> dormant = new TreeMap<>();

  private final Set<Feed> active = new TreeSet<>(BY_LANE);
  private List<Feed> activeList = List.of();

  /** As of the last {@link #advance}. */
  List<Feed> active() {
    return activeList;
  }

  /** The same, the furthest behind first. Each one's work is estimated only once. */
  List<Feed> byWork() {
    record Behind(Feed feed, long nanos) {}
    return activeList.stream()
        .map(
            it ->
                new Behind(it, it.flows().stream().mapToLong(Flow::workNanos).max().orElseThrow()))
        .sorted(Comparator.comparingLong(it -> -it.nanos))
        .map(Behind::feed)
        .toList();
  }

  /** A new feed has the next turn, in case it is free to go and another branch holds the front. */
  void add(Feed feed) {
    if (!feed.waitingFor.isEmpty()) {
      waiting.computeIfAbsent(Family.of(feed), _ -> new TreeSet<>(BY_EPOCH)).add(feed);
      dormant.computeIfAbsent(feed.group.id(), _ -> new LinkedHashSet<>()).addFirst(feed);
      changedFamilies.add(Family.of(feed));
    }
  }

  /** Its parents or its slices may have changed. */
  void update(Feed feed) {
    if (feed.waitingFor.isEmpty() || feed.awaitsRoom()) {
      stopWaiting(feed);
      active.add(feed);
    }
  }

  void remove(Feed feed) {
    stopWaiting(feed);
    active.remove(feed);
  }

  private void stopWaiting(Feed feed) {
    Family family = Family.of(feed);
    if (waiting.containsKey(family) && waiting.get(family).remove(feed)) {
      changedFamilies.add(family);
      wake(feed);
    }
  }

  private void wake(Feed feed) {
    Set<Feed> ofGroup = dormant.get(feed.group.id());
    if (ofGroup != null && ofGroup.remove(feed)) {
      active.add(feed);
      dormant.remove(feed.group.id(), Set.of());
    }
  }

  /** Activates the feeds that have come to the front, and drops those that have finished. */
  void advance() {
    for (Family family : changedFamilies) {
      NavigableSet<Feed> feeds = waiting.get(family);
      if (feeds.isEmpty()) {
        waiting.remove(family);
      } else {
        long lastEpoch = feeds.stream().limit(FRONT_LANES).toList().getLast().lane.info().epoch();
        feeds.stream().takeWhile(feed -> feed.lane.info().epoch() <= lastEpoch).forEach(this::wake);
      }
    }
    changedFamilies.clear();
    active.removeIf(Frontier::isFinished);
    activeList = List.copyOf(active);
  }

  private static boolean isFinished(Feed feed) {
    return feed.hasFinished(Range.ALL) && feed.flows().stream().allMatch(flow -> flow.worker == 0);
  }

  /** Visits a few dormant feeds of each group that has workers, round robin. */
  void takeTurns(Consumer<Feed> action) {
    for (SequencedSet<Feed> feeds : dormant.values()) {
      int turns = feeds.getFirst().team().isLive() ? Math.min(TURNS_PER_TICK, feeds.size()) : 0;
      for (; turns > 0; turns--) {
        feeds.addLast(feeds.removeFirst());
        action.accept(feeds.getLast());
      }
    }
  }
}
