package dev.braid.client;

import dev.braid.client.core.Send;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A producer's unanswered sends, oldest first. The last of them may be <em>waiting</em>: sent by
 * the application, and not yet taken by the loop. Guarded by the producer's lock.
 *
 * <p>Sends are linked through themselves, since with thousands of producers every other object
 * touched is a cache miss.
 */
final class UnansweredSends<S extends UnansweredSends.Linked<S>> {
  /** A send that can be in the list. */
  abstract static class Linked<S> extends Send {
    S previous;
    S next;

    Linked(byte[] record, long deadlineNanos) {
      super(record, deadlineNanos);
    }
  }

  private S oldest;
  private S newest;
  private S firstWaiting;

  /** The waiting sends up to {@link #lastIndexed}, by position. Built only when a send fails. */
  private final Map<Long, ArrayDeque<S>> index = new HashMap<>();

  /** Null if no waiting send has been indexed. */
  private S lastIndexed;

  /** Null if there is none. */
  S oldest() {
    return oldest;
  }

  void add(S send) {
    send.previous = newest;
    if (newest == null) {
      oldest = send;
    } else {
      newest.next = send;
    }
    newest = send;
    firstWaiting = firstWaiting == null ? send : firstWaiting;
  }

  /** The loop has come to this send. False if it failed while it waited. */
  boolean stopWaiting(S send) {
    if (send != firstWaiting) {
      return false;
    }
    firstWaiting = send.next;
    if (lastIndexed != null) {
      ArrayDeque<S> alike = index.get(send.position());
      alike.remove();
      if (alike.isEmpty()) {
        index.remove(send.position());
      }
      lastIndexed = send == lastIndexed ? null : lastIndexed;
    }
    return true;
  }

  /** The waiting sends with the position of one that has failed. The caller must remove them. */
  Collection<S> waitingBehind(S failed) {
    S send = lastIndexed == null ? firstWaiting : lastIndexed.next;
    for (; send != null; send = send.next) {
      index.computeIfAbsent(send.position(), unused -> new ArrayDeque<>(1)).add(send);
      lastIndexed = send;
    }
    ArrayDeque<S> behind = index.remove(failed.position());
    return behind == null ? List.of() : behind;
  }

  /** Unlinks it at once, so that an older send that is stuck keeps no answered one in memory. */
  void remove(S send) {
    if (send == lastIndexed) {
      lastIndexed = send == firstWaiting ? null : send.previous;
    }
    firstWaiting = send == firstWaiting ? send.next : firstWaiting;
    if (send.previous == null) {
      oldest = send.next;
    } else {
      send.previous.next = send.next;
    }
    if (send.next == null) {
      newest = send.previous;
    } else {
      send.next.previous = send.previous;
    }
    send.previous = null;
    send.next = null;
  }
}
