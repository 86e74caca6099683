package dev.braid.client.core.worker;

import dev.braid.protocol.Backoff;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;

/**
 * The messages of failed calls. A failed batch is bisected, with no pause, until the message at
 * fault fails alone. That message is retried with exponential backoff for ever, and only its
 * sub-key waits for it.
 *
 * <p>Only the first unfinished message of a sub-key is kept here. The others follow it.
 */
final class Retries {
  private static final Backoff BACKOFF = new Backoff(20 * Clock.MILLISECOND, 8);

  /**
   * With this many failing sub-keys a slice reads no further. When everything fails, as when a
   * database is down, this bounds the rate of calls. It is more than a lane may park.
   */
  private static final int MAX_FAILING_SUB_KEYS = 128;

  private static final int MANY_FAILING_SUB_KEYS = 8;

  /** Parts of failed batches, the smallest first, so that the bisection is depth first. */
  private final ArrayDeque<Pending> suspects = new ArrayDeque<>();

  private final PriorityQueue<Pending> backingOff =
      new PriorityQueue<>(Comparator.comparingLong(message -> message.retryAt));

  /** The size of the messages that have failed alone, in all slices. */
  private long failingBytes;

  long failingBytes() {
    return failingBytes;
  }

  static boolean isAtLimit(HeldSlice slice) {
    return slice.failingSubKeys >= MAX_FAILING_SUB_KEYS;
  }

  /**
   * Whether a slice that is looking for a message that hangs must first wait for its oldest. The
   * leader hears of no later one, and soon isolates this one if it can.
   */
  static boolean awaitsIsolation(HeldSlice slice) {
    Pending oldest = slice.unfinished.first();
    return slice.failingSubKeys > 0
        && slice.isCalledAlone()
        && oldest.failures > 0
        && oldest.attempt <= BACKOFF.maxDoublings();
  }

  /** A position of the key that has most of a slice's failing sub-keys, if those are many. */
  static Optional<Long> failingKeyOf(HeldSlice slice) {
    if (slice.oneKey || slice.failingSubKeys < MANY_FAILING_SUB_KEYS) {
      return Optional.empty();
    }
    Map<Long, Integer> byKey = new HashMap<>();
    for (Pending it = slice.unfinished.first(); it != null; it = it.later) {
      if (it.failures > 0
          && byKey.merge(Position.keyStart(it.position), 1, Integer::sum)
              > slice.failingSubKeys / 2) {
        return Optional.of(it.position);
      }
    }
    return Optional.empty();
  }

  void onFailed(List<Pending> messages, long now) {
    // A batch of new messages waits its turn. Otherwise, while all fail, no bisection would ever
    // end.
    boolean fresh = messages.get(0).batchLimit == 0;
    for (int i = 0; i < messages.size(); i++) {
      Pending message = messages.get(fresh ? i : messages.size() - 1 - i);
      message.batchLimit = (messages.size() + 1) / 2;
      if (messages.size() == 1) {
        onFailedAlone(message, now);
      } else if (!message.isBlocked() && fresh) {
        suspects.addLast(message);
      } else if (!message.isBlocked()) {
        suspects.addFirst(message);
      }
    }
  }

  /** Every message that is itself at fault comes through here, once for each attempt. */
  private void onFailedAlone(Pending message, long now) {
    if (message.failures == 0) {
      countAsFailing(message, 1);
    }
    boolean hasWaited = message.failures == 0 && message.slice.hasBackedOffAhead();
    message.retryAt = now + (hasWaited ? 0 : backOffNanos(message.attempt));
    message.attempt++;
    message.failures++;
    backingOff.add(message);
  }

  static long backOffNanos(int failedAttempts) {
    return BACKOFF.nanos(failedAttempts - 1);
  }

  void onHandled(Pending message) {
    if (message.failures > 0) {
      countAsFailing(message, -1);
    }
  }

  private void countAsFailing(Pending message, int sign) {
    failingBytes += (long) sign * message.bytes;
    message.slice.failingSubKeys += sign;
    message.slice.failingBytes += (long) sign * message.bytes;
  }

  /** A message of a failed call is free to be tried again. */
  void add(Pending message) {
    suspects.addFirst(message);
  }

  /** A message that has yet to be called under this grant waits here, and then goes alone. */
  void putOff(Pending message, long until) {
    message.batchLimit = 1;
    message.retryAt = until;
    backingOff.add(message);
  }

  boolean isEmpty() {
    return suspects.isEmpty() && backingOff.isEmpty();
  }

  /** Fills a call with what is due: one message that failed alone, or a part of a failed batch. */
  void fill(List<Pending> call, long now, boolean allFail) {
    while (!backingOff.isEmpty() && backingOff.peek().retryAt <= now) {
      suspects.addLast(backingOff.poll());
    }
    if (allFail && fillWithOldest(call, now)) {
      return;
    }
    int limit = 0;
    for (Iterator<Pending> all = suspects.iterator(); all.hasNext(); ) {
      Pending message = all.next();
      if (!mayTry(message, now)) {
        continue;
      }
      limit = call.isEmpty() ? message.batchLimit : limit;
      if (message.batchLimit != limit || call.size() == limit) {
        return;
      }
      all.remove();
      while (message != null && message.batchLimit == limit && call.size() < limit) {
        message.join(call);
        message = message.successor;
      }
    }
  }

  /** The oldest message is exempt from the limit: the leader hears of no other. */
  private static boolean mayTry(Pending message, long now) {
    HeldSlice slice = message.slice;
    return (slice.mayCall(now) || (message.failures > 0 && slice.mayRetryInDrain(message, now)))
        && !slice.overlaps.haveCallWith(message)
        && (!isAtLimit(slice) || message.failures > 0 || message == slice.unfinished.first());
  }

  /**
   * While every call fails, bisecting finds nothing. A slice's oldest message goes first, alone,
   * since its failures are what make the leader move the slice.
   */
  private boolean fillWithOldest(List<Pending> call, long now) {
    for (Iterator<Pending> all = suspects.iterator(); all.hasNext(); ) {
      Pending message = all.next();
      if (message == message.slice.unfinished.first()
          && message.slice.mayCall(now)
          && mayTry(message, now)) {
        all.remove();
        message.join(call);
        return true;
      }
    }
    return false;
  }

  void forget(HeldSlice slice) {
    failingBytes -= slice.failingBytes;
    suspects.removeIf(message -> message.slice == slice);
    backingOff.removeIf(message -> message.slice == slice);
  }
}
