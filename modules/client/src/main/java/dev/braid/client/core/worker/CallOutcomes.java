package dev.braid.client.core.worker;

import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.port.Clock;

/**
 * What a worker's calls say about its health: if new messages fail one after another, the worker or
 * its database is probably at fault. Guarded by its {@link Inbox}.
 */
final class CallOutcomes {
  /** So many new messages must fail in a row, with no success between them. */
  private static final int FAILING_STREAK = 3;

  /** After this long a worker that lost its slices for failing is tried again. */
  private static final long REMEMBER_NANOS = 10 * Clock.SECOND;

  private int streak;
  private boolean hasSucceeded;
  private long lastSuccessAt;
  private long lastFailureAt;

  void onSucceeded(long now) {
    hasSucceeded = true;
    lastSuccessAt = now;
    streak = 0;
  }

  /** Before its attempt count is raised. */
  void onFailedAlone(Pending message, long now) {
    if (message.failures == 0 && !message.slice.wasStuckAt(message.offset())) {
      streak = Math.min(streak + 1, FAILING_STREAK);
    }
    lastFailureAt = now;
  }

  boolean isAllFailing() {
    return streak == FAILING_STREAK;
  }

  HandlerHealth health(long now) {
    if (isAllFailing()) {
      return now - lastFailureAt < REMEMBER_NANOS ? HandlerHealth.FAILING : HandlerHealth.UNKNOWN;
    }
    return hasSucceeded && now - lastSuccessAt < REMEMBER_NANOS
        ? HandlerHealth.SUCCEEDING
        : HandlerHealth.UNKNOWN;
  }
}
