package dev.braid.client.core.producer;

import dev.braid.protocol.model.Position;
import java.util.Arrays;

/**
 * The keys that have sends in a {@link Backlog}. A key's later sends must join them there, whatever
 * its class has become, or they would overtake. Few keys surge at once, so it searches them all.
 */
final class QueuedKeys {
  private long[] keys = new long[1];

  /** How many sends had been added, with each key's last. */
  private long[] ends = new long[1];

  private long added;
  private long removed;

  boolean includeKeyOf(Send send) {
    int index = indexOf(send);
    return index >= 0 && ends[index] > removed;
  }

  void onAdded(Send send) {
    int index = indexOf(send);
    if (index < 0) {
      index = freeIndex();
      keys[index] = Position.keyStart(send.position);
    }
    ends[index] = ++added;
  }

  /** The oldest send has left the queue. */
  void onRemoved() {
    removed++;
  }

  int sends() {
    return (int) (added - removed);
  }

  private int indexOf(Send send) {
    for (int i = 0; i < keys.length; i++) {
      if (keys[i] == Position.keyStart(send.position)) {
        return i;
      }
    }
    return -1;
  }

  private int freeIndex() {
    int index = 0;
    while (index < keys.length && ends[index] > removed) {
      index++;
    }
    if (index == keys.length) {
      ends = Arrays.copyOf(ends, 2 * index);
      keys = Arrays.copyOf(keys, 2 * index);
    }
    return index;
  }
}
