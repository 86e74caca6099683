package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;

/**
 * Tells the split keys that a producer sends often from those that it does not. A key may also be
 * split because its broker was slow. Making it linger would save few packets, and break promise 6.
 */
final class FrequentKeys {
  /** Four times the usual linger: rarer sends would save less than one packet in five. */
  private static final long FREQUENT_GAP_NANOS = 80 * Clock.MILLISECOND;

  private static final int SMOOTHING = 8;

  /** Beyond this many, the least recently sent is forgotten. */
  private static final int MAX_KEYS = 32;

  private static final class Key {
    long start;
    long lastAt;
    long meanGapNanos;
  }

  private final Key[] keys = new Key[MAX_KEYS];

  /** Notes a send of the key that starts at this position, and returns whether it is frequent. */
  boolean onSend(long keyStart, long now) {
    Key key = find(keyStart);
    long gap = Math.min(now - key.lastAt, 2 * FREQUENT_GAP_NANOS);
    key.meanGapNanos += (gap - key.meanGapNanos) / SMOOTHING;
    key.lastAt = now;
    return key.meanGapNanos < FREQUENT_GAP_NANOS;
  }

  private Key find(long start) {
    int free = 0;
    for (int i = 0; i < MAX_KEYS; i++) {
      if (keys[i] == null) {
        free = i;
        break;
      } else if (keys[i].start == start) {
        return keys[i];
      }
      free = keys[i].lastAt < keys[free].lastAt ? i : free;
    }
    Key key = new Key();
    key.start = start;
    key.meanGapNanos = 2 * FREQUENT_GAP_NANOS;
    keys[free] = key;
    return key;
  }
}
