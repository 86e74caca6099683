package dev.braid.client;

import dev.braid.protocol.model.SubKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * The sends that are waiting for room, in the order of their calls. Such a send has no ID yet, so
 * it cannot fail with the others of its sub-key, and must learn of their gap here. Guarded by the
 * producer's lock.
 */
final class WaitingSends {
  /** Those of one sub-key. */
  static final class Line {
    private final ArrayDeque<Thread> threads = new ArrayDeque<>();
    private boolean hasGap;

    /** If so, all of them must fail, and so must any that comes before they have. */
    boolean hasGap() {
      return hasGap;
    }

    boolean isMyTurn() {
      return threads.peek() == Thread.currentThread();
    }
  }

  /** At most one entry for each of the application's threads. */
  private final Map<SubKey, Line> lines = new HashMap<>();

  boolean isEmpty() {
    return lines.isEmpty();
  }

  Line join(SubKey subKey) {
    Line line = lines.computeIfAbsent(subKey, unused -> new Line());
    line.threads.add(Thread.currentThread());
    return line;
  }

  /** Says whether others are left in its line. */
  boolean leave(SubKey subKey) {
    Line line = lines.get(subKey);
    line.threads.remove(Thread.currentThread());
    return !line.threads.isEmpty() || !lines.remove(subKey, line);
  }

  /** Says whether any send is waiting. */
  boolean onGap(SubKey subKey) {
    Line line = lines.get(subKey);
    if (line != null) {
      line.hasGap = true;
    }
    return line != null;
  }
}
