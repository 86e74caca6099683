package dev.braid.client.core.worker;

import dev.braid.protocol.wire.Request.Return.Overtaken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The messages of one slice that have been read and not yet handled: in one list by offset, whose
 * head is the slice's progress, and in a queue for each sub-key.
 *
 * <p>A lone message conflicts with nothing, so it is not indexed until a second one joins it. A
 * handler that takes one message at a time therefore never uses the map.
 */
final class Unfinished {
  /** Equal for all the messages of a sub-key. */
  private record Queue(Pending message) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Queue it
          && (message == it.message || message.hasSubKeyOf(it.message));
    }

    @Override
    public int hashCode() {
      return Long.hashCode(message.position);
    }
  }

  private final Map<Queue, Pending> lastByQueue = new HashMap<>();
  private Pending first;
  private Pending last;
  private long bytes;
  private int blocked;

  /** Adds a message that has just been read, behind any other with its sub-key. */
  void add(Pending message) {
    bytes += message.bytes;
    if (last == null) {
      first = message;
      last = message;
      return;
    }
    if (lastByQueue.isEmpty()) {
      lastByQueue.put(new Queue(last), last);
    }
    Queue queue = new Queue(message);
    message.predecessor = lastByQueue.put(queue, message);
    if (message.isBlocked()) {
      // The map keeps an old key, and through it every message since, handled or not.
      lastByQueue.remove(queue);
      lastByQueue.put(queue, message);
      message.predecessor.successor = message;
      message.rank = message.predecessor.rank + 1;
      blocked++;
    }
    message.earlier = last;
    last.later = message;
    last = message;
  }

  /** Removes the first message of a sub-key, which unblocks the next. */
  void remove(Pending message) {
    bytes -= message.bytes;
    if (message.successor != null) {
      message.successor.predecessor = null;
      blocked--;
    } else if (!lastByQueue.isEmpty()) {
      lastByQueue.remove(new Queue(message));
    }
    if (message.earlier == null) {
      first = message.later;
    } else {
      message.earlier.later = message.later;
    }
    if (message.later == null) {
      last = message.earlier;
    } else {
      message.later.earlier = message.earlier;
    }
  }

  /** The message with the lowest offset, or null. */
  Pending first() {
    return first;
  }

  /** How many wait behind that message, in its sub-key. */
  long behindFirst() {
    return first == null || first.successor == null
        ? 0
        : lastByQueue.get(new Queue(first)).rank - first.rank;
  }

  int subKeys() {
    return first == null ? 0 : Math.max(1, lastByQueue.size());
  }

  /**
   * The first so many positions, by their oldest messages. Each has the offset at which the next
   * begins, and the last of all has {@code consumed}.
   */
  List<Overtaken> overtaken(int most, long consumed) {
    List<Overtaken> chain = new ArrayList<>();
    Set<Long> seen = new HashSet<>();
    for (Pending it = first; it != null && chain.size() < most; ) {
      long position = it.position;
      seen.add(position);
      while (it != null && seen.contains(it.position)) {
        it = it.later;
      }
      chain.add(new Overtaken(position, it == null ? consumed : it.offset()));
    }
    return chain;
  }

  long bytes() {
    return bytes;
  }

  /** How many wait for an earlier message with their sub-key. */
  int blocked() {
    return blocked;
  }
}
