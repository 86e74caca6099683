package dev.braid.client;

import dev.braid.client.SendException.Outcome;

/**
 * Whose turn it is in a sub-key that has failed sends. It changes nothing, and is asked under its
 * producer's lock.
 */
final class ResendOrder {
  private static final String STUCK =
      "an earlier message of this sub-key failed for good, and awaits resume(): ";

  private final Producer producer;
  private final PausedSubKeys paused;
  private final FailureReport report;

  ResendOrder(Producer producer, PausedSubKeys paused, FailureReport report) {
    this.producer = producer;
    this.paused = paused;
    this.report = report;
  }

  boolean isRefused(PendingSend it) {
    return it.failures > 0 || (paused.isPaused(it.subKey) && !report.holds(it.subKey));
  }

  boolean isAwaited(SendException failure) {
    PendingSend.Retry retry = failure.retry;
    return retry != null
        && retry.pending().producer == producer
        && retry.failures() == retry.pending().failures
        && paused.awaits(retry.pending().subKey, failure.id().counter());
  }

  /** Whether its turn has come, or it can be held until then. */
  boolean isInTurn(SendException failure) {
    return isAwaited(failure)
        && (isNext(failure.retry.pending()) || report.holds(failure.retry.pending().subKey));
  }

  boolean isNext(PendingSend failed) {
    return paused.isNext(failed.subKey, failed.counter);
  }

  /** Behind a failure that cannot be resent, nothing can. */
  SendException refusal(PendingSend pending, Outcome outcome, String reason) {
    String stuck = paused.whyStuck(pending.subKey);
    return stuck == null || isNext(pending)
        ? new SendException(pending.id(), outcome, reason, pending.retry())
        : new SendException(pending.id(), outcome, STUCK + stuck);
  }
}
