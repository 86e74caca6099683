package dev.braid.client.core.worker;

import dev.braid.protocol.model.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * The messages of one slice that have been read and not yet handled: in one list by offset, whose
 * head is the slice's progress, and in a queue for each sub-key.
 *
 * <p>A lone message conflicts with nothing, so it is not indexed until a second one joins it. A
 * handler that takes one message at a time therefore never uses the map.
 */
final class Unfinished {
  /** Sub-keys may share a position; and if they are not UTF-8, their strings. */
  private record Queue(long position, String key, String subKey) {
    static Queue of(Pending pending) {
      Message message = pending.delivery.message();
      return new Queue(pending.position, message.key(), message.subKey());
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
      lastByQueue.put(Queue.of(last), last);
    }
    message.predecessor = lastByQueue.put(Queue.of(message), message);
    if (message.isBlocked()) {
      message.predecessor.successor = message;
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
      lastByQueue.remove(Queue.of(message));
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

  long bytes() {
    return bytes;
  }

  /** How many wait for an earlier message with their sub-key. */
  int blocked() {
    return blocked;
  }
}
