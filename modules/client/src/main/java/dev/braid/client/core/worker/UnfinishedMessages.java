package dev.braid.client.core.worker;

import dev.braid.api.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Position;
import java.util.HashMap;
import java.util.Map;

/**
 * The messages of one slice that have been read and not yet handled: in one list by offset, whose
 * head is the slice's progress, and in a queue for each sub-key.
 *
 * <p>A lone message conflicts with nothing, so it is not indexed until a second one joins it. A
 * handler that takes one message at a time therefore pays for no hashing.
 */
final class UnfinishedMessages {
  private final Map<Long, PendingMessage> lastByPosition = new HashMap<>();
  private PendingMessage first;
  private PendingMessage last;
  private long bytes;
  private int blocked;

  /** Adds the message that a reader has just returned, behind any other with its sub-key. */
  void add(PendingMessage message, Page.Reader reader) {
    bytes += message.heapBytes;
    if (last == null) {
      first = message;
      last = message;
      return;
    }
    if (last.position < 0) {
      Message lone = last.delivery.message();
      last.position = Position.of(lone.key(), lone.subKey());
      lastByPosition.put(last.position, last);
    }
    message.position = reader.position();
    message.predecessor = lastByPosition.put(message.position, message);
    if (message.isBlocked()) {
      message.predecessor.successor = message;
      blocked++;
    }
    message.earlier = last;
    last.later = message;
    last = message;
  }

  /** Removes the first message of a sub-key, which unblocks the next. */
  void remove(PendingMessage message) {
    bytes -= message.heapBytes;
    if (message.successor != null) {
      message.successor.predecessor = null;
      blocked--;
    } else if (message.position >= 0) {
      lastByPosition.remove(message.position);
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
  PendingMessage first() {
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
