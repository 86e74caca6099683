package dev.braid.client.core;

import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.port.Clock;

/**
 * What a worker's calls say about why they fail. Guarded by its {@link Inbox}.
 *
 * <p>If new messages fail one after another, the worker or its database is at fault. If a message
 * fails, another succeeds, and the first fails again, no single outage explains it; unless most new
 * messages are failing, since an outage may spare some.
 */
final class CallOutcomes {
  /** So many new messages must fail in a row, with no success between them. */
  private static final int FAILING_STREAK = 3;

  /** After this long a worker that lost its slices for failing is tried again. */
  private static final long REMEMBER_NANOS = 10 * Clock.SECOND;

  /** So many successes make up for any number of failures before them. */
  private static final int MAX_EXCESS_FAILURES = 16;

  private long calls;

  /** By how many the failures of new messages have lately outnumbered successful calls. */
  private int excessFailures;

  /** The number of the last call to begin, among those that have succeeded. */
  private long latestSuccess;

  private int streak;
  private long lastSuccessAt;
  private long lastFailureAt;

  void onBegun(HandlerCall call) {
    call.number = ++calls;
    call.latestSuccess = excessFailures == 0 ? latestSuccess : 0;
  }

  void onSucceeded(HandlerCall call, long now) {
    latestSuccess = Math.max(latestSuccess, call.number);
    lastSuccessAt = now;
    streak = 0;
    excessFailures = Math.max(0, excessFailures - 1);
  }

  /** Before its attempt count is raised. */
  void onFailedAlone(HandlerCall call, Pending message, long now) {
    if (message.delivery.attempt() == 1) {
      streak = Math.min(streak + 1, FAILING_STREAK);
      excessFailures = Math.min(excessFailures + 1, MAX_EXCESS_FAILURES);
    }
    if (message.failures > 0 && hasSucceededBetween(message, call)) {
      message.countedFailures++;
    }
    message.callsAtFailure = calls;
    lastFailureAt = now;
  }

  /**
   * Whether a call that began after the message last failed had succeeded before this retry began.
   */
  private static boolean hasSucceededBetween(Pending message, HandlerCall retry) {
    return retry.latestSuccess > message.callsAtFailure;
  }

  boolean isAllFailing() {
    return streak == FAILING_STREAK;
  }

  HandlerHealth health(long now) {
    if (isAllFailing()) {
      return now - lastFailureAt < REMEMBER_NANOS ? HandlerHealth.FAILING : HandlerHealth.UNKNOWN;
    }
    return latestSuccess > 0 && now - lastSuccessAt < REMEMBER_NANOS
        ? HandlerHealth.SUCCEEDING
        : HandlerHealth.UNKNOWN;
  }
}
