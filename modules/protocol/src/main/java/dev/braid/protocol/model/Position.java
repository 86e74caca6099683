package dev.braid.protocol.model;

import java.nio.charset.StandardCharsets;

/**
 * Where a message falls in its topic: 38 bits of its key's hash above 24 bits of its sub-key's.
 *
 * <p>The hash is 64-bit FNV-1a followed by MurmurHash3's finalizer, of which the top bits are kept.
 * It is part of the protocol and never changes.
 */
public final class Position {
  private static final int KEY_BITS = 38;
  private static final int SUB_KEY_BITS = 24;

  /** One past the highest position. */
  public static final long END = 1L << (KEY_BITS + SUB_KEY_BITS);

  private Position() {}

  public static long of(String key, String subKey) {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    byte[] subKeyBytes = subKey.getBytes(StandardCharsets.UTF_8);
    return of(hash(keyBytes, 0, keyBytes.length), hash(subKeyBytes, 0, subKeyBytes.length));
  }

  static long of(long keyHash, long subKeyHash) {
    return (keyHash >>> (64 - KEY_BITS)) << SUB_KEY_BITS | subKeyHash >>> (64 - SUB_KEY_BITS);
  }

  /** The lowest position with the same key. */
  public static long keyStart(long position) {
    return position >>> SUB_KEY_BITS << SUB_KEY_BITS;
  }

  /** Every position with the same key. */
  public static Range keyRange(long position) {
    return new Range(keyStart(position), keyStart(position) + (1L << SUB_KEY_BITS));
  }

  static long hash(byte[] bytes, int from, int length) {
    long hash = 0xcbf29ce484222325L;
    for (int i = from; i < from + length; i++) {
      hash = (hash ^ (bytes[i] & 0xFF)) * 0x100000001b3L;
    }
    hash = (hash ^ hash >>> 33) * 0xff51afd7ed558ccdL;
    hash = (hash ^ hash >>> 33) * 0xc4ceb9fe1a85ec53L;
    return hash ^ hash >>> 33;
  }
}
