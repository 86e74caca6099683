package dev.braid.bench.history;

import java.nio.charset.StandardCharsets;

/**
 * Where a message falls in its topic, written out again from the protocol's documented definition
 * so that the checker shares no logic with the broker: 38 bits of the key's hash above 24 bits of
 * the sub-key's, where the hash is 64-bit FNV-1a followed by MurmurHash3's finalizer.
 */
public final class Positions {
  public static final long END = 1L << 62;

  /** How many positions share a key. */
  public static final long KEY_WIDTH = 1L << 24;

  private Positions() {}

  public static long of(String key, String subKey) {
    return startOf(key) + (hash(subKey) >>> 40);
  }

  /** Where a target that salts its keys puts a message. */
  public static long salted(String key, String subKey) {
    return startOf(key + "/" + subKey);
  }

  /** The lowest position of a key. */
  public static long startOf(String key) {
    return (hash(key) >>> 26) * KEY_WIDTH;
  }

  private static long hash(String text) {
    long hash = 0xcbf29ce484222325L;
    for (byte next : text.getBytes(StandardCharsets.UTF_8)) {
      hash ^= Byte.toUnsignedLong(next);
      hash *= 0x100000001b3L;
    }
    hash ^= hash >>> 33;
    hash *= 0xff51afd7ed558ccdL;
    hash ^= hash >>> 33;
    hash *= 0xc4ceb9fe1a85ec53L;
    hash ^= hash >>> 33;
    return hash;
  }
}
