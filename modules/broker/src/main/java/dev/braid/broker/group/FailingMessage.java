package dev.braid.broker.group;

import dev.braid.protocol.model.Failure;
import java.util.HashSet;
import java.util.Set;

/** A slice's oldest unhandled message, which has failed. */
final class FailingMessage {
  final boolean replayed;
  final long position;
  final long sinceNanos;

  /**
   * The workers that have rejected it as poison, and still take work. One that is leaving may be
   * the reporter itself, before a restart.
   */
  final Set<Long> rejecters = new HashSet<>();

  /** The workers on which a call with it has timed out. */
  final Set<Long> hungWorkers = new HashSet<>();

  final StoppedWorkers stopped = new StoppedWorkers();

  // The last report, and what had been counted before its grant.
  Failure failure;
  long grant;
  int earlierAttempts;
  int earlierCounted;

  /** Where its lane ended, if its last attempt ended its worker's handler; or else 0. */
  long endedHandlerAt;

  FailingMessage(SliceSender sender, long claimed, Failure failure, long now) {
    this.replayed = sender instanceof ReplaySender;
    this.position = sender.range.contains(claimed) ? claimed : sender.range.start();
    this.sinceNanos = now;
    this.failure = failure;
    this.grant = sender.grant;
  }

  void update(SliceSender sender, Failure latest, long now) {
    if (grant != sender.grant) {
      earlierAttempts = failure.attempts();
      earlierCounted = counted();
      grant = sender.grant;
    }
    failure = latest;
    endedHandlerAt = 0;
    rejecters.removeIf(worker -> !isLive(sender.groupLane.members().member(worker), now));
    if (wasLastRejected()) {
      rejecters.add(sender.worker);
    }
    hungWorkers.removeIf(worker -> sender.groupLane.members().member(worker) == null);
  }

  /** Its worker gave up on it as after a timeout, but reported something else. */
  void onAbandoned(SliceSender sender, long below) {
    if (grant == sender.grant
        && below == failure.offset() + 1
        && !failure.error().equals(Failure.TIMEOUT)) {
      endedHandlerAt = sender.groupLane.lane.end();
    }
  }

  /** Whether the sender's worker has outlived a call with it. */
  boolean wasReportedUnder(SliceSender sender) {
    return grant == sender.grant && !failure.error().equals(Failure.CRASH);
  }

  boolean wasLastRejected() {
    return failure.countedAttempts() > 0 && !failure.error().equals(Failure.TIMEOUT);
  }

  int counted() {
    return earlierCounted + failure.countedAttempts();
  }

  boolean holdsUp(SliceSender sender) {
    return sender.range.contains(position)
        && sender.nextOffset() == failure.offset()
        && replayed == sender instanceof ReplaySender;
  }

  private static boolean isLive(Member member, long now) {
    return member != null && member.isLive(now);
  }
}
