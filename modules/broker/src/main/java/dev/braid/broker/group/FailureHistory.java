package dev.braid.broker.group;

import dev.braid.api.MessageId;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * The failures and timeouts that workers have reported for one subscription. They follow a message
 * from grant to grant.
 *
 * <p>All this is in memory. A new leader counts again from 0, which can only delay a dead letter.
 */
final class FailureHistory {
  /** Identifies a slice's oldest unhandled message. A replay numbers its messages apart. */
  record Head(Range range, boolean replay, long offset) {}

  /** A message that has failed while it was the oldest unhandled one of its slice. */
  static final class Failing {
    private final boolean replay;
    private final long position;
    private final long sinceNanos;
    private final long firstWorker;
    private boolean failedOnAnother;

    // The last report, and what had been counted before its grant.
    private Failure last;
    private long grant;
    private int earlierAttempts;
    private int earlierCounted;

    private Failing(Head head, long grant, long worker, Failure failure, long now) {
      long claimed = failure.subKey().position();
      this.replay = head.replay();
      this.position = head.range().contains(claimed) ? claimed : head.range().start();
      this.sinceNanos = now;
      this.firstWorker = worker;
      this.last = failure;
      this.grant = grant;
    }

    private void update(long latestGrant, long worker, Failure latest) {
      if (grant != latestGrant) {
        earlierAttempts = last.attempts();
        earlierCounted = countedAttempts();
        grant = latestGrant;
      }
      failedOnAnother |= worker != firstWorker;
      last = latest;
    }

    private boolean isAt(Head head) {
      return head.range().contains(position)
          && head.offset() == last.offset()
          && head.replay() == replay;
    }

    Failure last() {
      return last;
    }

    boolean isReplay() {
      return replay;
    }

    long position() {
      return position;
    }

    long sinceNanos() {
      return sinceNanos;
    }

    boolean hasFailedOnTwoWorkers() {
      return failedOnAnother;
    }

    int attemptsInLastGrant() {
      return last.attempts() - earlierAttempts;
    }

    /** The attempts that failed between successes of the same worker. */
    int countedAttempts() {
      return earlierCounted + last.countedAttempts();
    }
  }

  /** A call that timed out had messages of this range, all of them below an offset. */
  private record TimedOut(Range range, boolean replay, long below) {
    boolean isAheadOf(Head head) {
      return range.overlaps(head.range()) && head.offset() < below && replay == head.replay();
    }
  }

  /** At most one for each slice, and some that have been handled since the last pruning. */
  private final List<Failing> failing = new ArrayList<>();

  private final List<TimedOut> timedOut = new ArrayList<>();

  Failing record(Head head, long grant, long worker, Failure failure, long now) {
    Failing message = at(head).orElse(null);
    if (message == null) {
      message = new Failing(head, grant, worker, failure, now);
      failing.add(message);
    }
    message.update(grant, worker, failure);
    return message;
  }

  Optional<Failing> at(Head head) {
    return failing.stream().filter(it -> it.isAt(head)).findAny();
  }

  int attemptsAt(Head head) {
    return at(head).map(it -> it.last.attempts()).orElse(0);
  }

  /** The messages that still hold up their slices, given the head of the slice at each position. */
  List<Failing> current(LongFunction<Head> heads) {
    failing.removeIf(it -> !it.isAt(heads.apply(it.position)));
    return Collections.unmodifiableList(failing);
  }

  boolean isEmpty() {
    return failing.isEmpty();
  }

  void forget(MessageId id) {
    failing.removeIf(it -> it.last.id().equals(id));
  }

  /** A slice was returned after a timeout, which does not say which message of a batch hung. */
  void recordTimeout(Head head, long below, List<Head> allHeads) {
    timedOut.removeIf(
        it -> it.range.equals(head.range()) || allHeads.stream().noneMatch(it::isAheadOf));
    timedOut.add(new TimedOut(head.range(), head.replay(), below));
  }

  /** Below this offset, each of the slice's messages must have a call of its own. */
  long aloneBelow(Head head) {
    return timedOut.stream()
        .filter(it -> it.isAheadOf(head))
        .mapToLong(TimedOut::below)
        .max()
        .orElse(0);
  }
}
