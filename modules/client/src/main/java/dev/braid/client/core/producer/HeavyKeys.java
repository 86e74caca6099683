package dev.braid.client.core.producer;

import dev.braid.protocol.model.Position;

/**
 * Tells the split keys that are much of a producer's traffic from those that are split for another
 * reason, such as relief or an earlier sale. Only the first kind should pay to save packets.
 */
final class HeavyKeys {
  private static final int REMEMBERED = 64;

  /** A key with a tenth of the sends nearly always has so many, and one with a hundredth rarely. */
  private static final int SIGHTINGS = 4;

  /** A few bits of the keys of the latest sends. */
  private final short[] latest = new short[REMEMBERED];

  private int next;

  /** Notes a split key's send, and says whether that key is heavy. */
  boolean onSend(long position) {
    short key = (short) (Position.keyStart(position) >>> Integer.SIZE);
    int seen = 0;
    for (int i = 0; i < REMEMBERED && seen < SIGHTINGS; i++) {
      seen += latest[i] == key ? 1 : 0;
    }
    latest[next] = key;
    next = (next + 1) % REMEMBERED;
    return seen == SIGHTINGS;
  }
}
