package dev.braid.protocol.codec;

import java.util.Arrays;

/**
 * Part of an array, which must not change. It is encoded as an array is, but decoded in place, so
 * whoever keeps it keeps its whole frame.
 */
public record ByteSlice(byte[] bytes, int from, int length) {
  public static ByteSlice of(byte[] bytes) {
    return new ByteSlice(bytes, 0, bytes.length);
  }

  public ByteReader reader() {
    return new ByteReader(bytes, from, length);
  }

  public byte[] copy() {
    return Arrays.copyOfRange(bytes, from, from + length);
  }
}
