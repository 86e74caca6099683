package dev.braid.bench.driver.braid;

import dev.braid.bench.workload.Fault.Action;
import dev.braid.protocol.model.Ids;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The faults that a node is suffering now. Set by one thread, and read by its loop. */
final class Impairments {
  private volatile Set<Action> active = Set.of();

  private volatile Set<Integer> unreachablePeers = Set.of();

  /** Takes the names of actions and the IDs of peers to be cut off from, separated by spaces. */
  void set(String line) {
    List<String> words = Stream.of(line.split(" ", -1)).filter(word -> !word.isEmpty()).toList();
    active =
        words.stream()
            .filter(word -> !word.matches("\\d+"))
            .map(Action::valueOf)
            .collect(Collectors.toUnmodifiableSet());
    unreachablePeers =
        words.stream()
            .filter(word -> word.matches("\\d+"))
            .map(Integer::valueOf)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Whether what that node sends is lost. {@link Ids#NO_NODE} is a client. */
  boolean isDeafTo(int node) {
    return node == Ids.NO_NODE
        ? active.contains(Action.CUT_CLIENTS)
        : active.contains(Action.ISOLATE) || unreachablePeers.contains(node);
  }

  boolean isMuteTo(int node) {
    return isDeafTo(node) || (node != Ids.NO_NODE && active.contains(Action.ONE_WAY));
  }

  boolean hasWrongClock() {
    return active.contains(Action.WRONG_CLOCK);
  }

  boolean hasSlowDisk() {
    return active.contains(Action.SLOW_DISK);
  }

  boolean hasFullDisk() {
    return active.contains(Action.FULL_DISK);
  }
}
