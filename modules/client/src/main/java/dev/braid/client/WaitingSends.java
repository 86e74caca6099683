package dev.braid.client;

import dev.braid.protocol.model.SubKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The sends that have their IDs, and whose calls are still waiting. Those of a sub-key leave in the
 * order of their calls. Guarded by the producer's lock.
 */
final class WaitingSends {
  /** Those of one sub-key. */
  private static final class Line {
    final Map<PendingSend, Waiters.Waiter> sends = new LinkedHashMap<>();
    boolean hasGap;
  }

  /** At most one send for each of the application's threads. */
  private final Map<SubKey, Line> lines = new HashMap<>();

  boolean isEmpty() {
    return lines.isEmpty();
  }

  /** In the order of their calls. */
  Set<PendingSend> of(SubKey subKey) {
    Line line = lines.get(subKey);
    return line == null ? Set.of() : line.sends.keySet();
  }

  /** Whether no earlier send of its sub-key is waiting. */
  boolean isFirst(PendingSend send) {
    Set<PendingSend> line = of(send.subKey);
    return line.isEmpty() || line.iterator().next() == send;
  }

  /**
   * It takes the class of those ahead, and so gets room after them. Or it could hold the room that
   * they need, while it waits for them.
   */
  void join(PendingSend send, Waiters.Waiter waiter) {
    of(send.subKey).stream().findFirst().ifPresent(send::takeClassOf);
    lines.computeIfAbsent(send.subKey, unused -> new Line()).sends.put(send, waiter);
  }

  void leave(PendingSend send) {
    Line line = lines.get(send.subKey);
    if (line != null) {
      line.sends.remove(send);
      if (line.sends.isEmpty()) {
        lines.remove(send.subKey);
      }
      wakeFirst(send.subKey);
    }
  }

  void wakeFirst(SubKey subKey) {
    Line line = lines.get(subKey);
    if (line != null) {
      line.sends.values().iterator().next().wakeIfDue();
    }
  }

  void wakeEveryFirst() {
    lines.keySet().forEach(this::wakeFirst);
  }

  /** The sub-key was resumed, so the sends that are waiting have failed. */
  void onGap(SubKey subKey) {
    Line line = lines.get(subKey);
    if (line != null) {
      line.hasGap = true;
    }
  }

  /** If so, none may join: the next resume would fail it, and its own resume another, for ever. */
  boolean hasGap(SubKey subKey) {
    return lines.containsKey(subKey) && lines.get(subKey).hasGap;
  }
}
