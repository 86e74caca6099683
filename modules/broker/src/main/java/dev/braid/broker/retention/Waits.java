package dev.braid.broker.retention;

import java.util.HashMap;
import java.util.Map;

/** How long this leader has seen each group wait in each lane for something other than itself. */
final class Waits {
  private record Reader(long lane, int group) {}

  private record Wait(long millis, long endedAt) {}

  private Map<Reader, Wait> earlier = Map.of();
  private Map<Reader, Wait> current = Map.of();

  // By the log's uptime. A wait that a new leader finds may have lasted for all of it.
  private long lastReviewAt;
  private long now;

  /** It forgets the readers that the last review did not ask about. */
  void beginReview(long uptimeMillis) {
    lastReviewAt = now;
    now = uptimeMillis;
    earlier = current;
    current = new HashMap<>();
  }

  /** From when the group's oldest unread message counts against it. Once in each review. */
  long discount(long lane, int group, boolean isWaiting, long storedAt) {
    Reader reader = new Reader(lane, group);
    Wait wait = earlier.get(reader);
    if (wait == null || wait.endedAt < storedAt) {
      wait = new Wait(0, storedAt);
    }
    if (isWaiting) {
      wait = new Wait(wait.millis + now - lastReviewAt, now);
    }
    if (wait.millis > 0) {
      current.put(reader, wait);
    }
    return Math.min(storedAt + wait.millis, wait.endedAt);
  }
}
