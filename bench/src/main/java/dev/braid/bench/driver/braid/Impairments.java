package dev.braid.bench.driver.braid;

import dev.braid.bench.workload.Fault.Action;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The faults that a node is suffering now. Set by one thread, and read by its loop. */
final class Impairments {
  private volatile Set<Action> active = Set.of();

  /** Takes the names of actions, separated by spaces. */
  void set(String line) {
    active =
        Stream.of(line.split(" ", -1))
            .filter(word -> !word.isEmpty())
            .map(Action::valueOf)
            .collect(Collectors.toUnmodifiableSet());
  }

  boolean isDeaf() {
    return active.contains(Action.ISOLATE);
  }

  boolean isMute() {
    return active.contains(Action.ISOLATE) || active.contains(Action.ONE_WAY);
  }

  boolean hasSlowDisk() {
    return active.contains(Action.SLOW_DISK);
  }

  boolean hasFullDisk() {
    return active.contains(Action.FULL_DISK);
  }
}
