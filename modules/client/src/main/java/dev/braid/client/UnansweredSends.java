package dev.braid.client;

import dev.braid.client.core.producer.Send;
import dev.braid.protocol.model.SubKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A producer's unanswered sends, oldest first. Guarded by the producer's lock.
 *
 * <p>Sends are linked through themselves, since with thousands of producers every other object
 * touched is a cache miss.
 */
final class UnansweredSends<S extends UnansweredSends.Linked<S>> {
  /** A send that can be in the list, and in a {@link SendBuffer}. */
  abstract static class Linked<S> extends Send {
    final int bytes;
    boolean holdsRoom;
    S previous;
    S next;

    /** Null unless it is in the index. */
    SubKey indexedAs;

    Linked(byte[] record, long deadlineNanos) {
      super(record, deadlineNanos);
      this.bytes = record.length + SendBuffer.SEND_OVERHEAD_BYTES;
    }
  }

  private S oldest;
  private S newest;

  /** The sends up to {@link #lastIndexed}. It is extended only when a send fails. */
  private final Map<SubKey, ArrayDeque<S>> index = new HashMap<>();

  /** Null if no send is indexed. */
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
  }

  /** Oldest first. */
  List<S> of(SubKey subKey) {
    for (S send = lastIndexed == null ? oldest : lastIndexed.next; send != null; send = send.next) {
      send.indexedAs = SubKey.of(send.message());
      index.computeIfAbsent(send.indexedAs, unused -> new ArrayDeque<>(1)).add(send);
      lastIndexed = send;
    }
    return List.copyOf(index.get(subKey));
  }

  /** It does not read the index, which an error may have left half built. */
  void clear() {
    for (S send = oldest; send != null; send = oldest) {
      oldest = send.next;
      send.previous = null;
      send.next = null;
    }
    newest = null;
    lastIndexed = null;
    index.clear();
  }

  /** Unlinks it at once, so that an older send that is stuck keeps no answered one in memory. */
  void remove(S send) {
    if (send.indexedAs != null) {
      ArrayDeque<S> alike = index.get(send.indexedAs);
      alike.remove(send);
      if (alike.isEmpty()) {
        index.remove(send.indexedAs);
      }
      send.indexedAs = null;
    }
    lastIndexed = send == lastIndexed ? send.previous : lastIndexed;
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
