package dev.braid.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reads what {@link ByteWriter} wrote, and throws {@link MalformedException} rather than overrun.
 */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int at;
  private int mostStringBytes = Integer.MAX_VALUE;
  private int mostItems = Integer.MAX_VALUE;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int from, int length) {
    this.bytes = bytes;
    this.at = from;
    this.end = from + length;
  }

  /** Makes it refuse longer strings and lists, before anything is allocated for them. */
  public ByteReader limitedTo(int stringBytes, int items) {
    mostStringBytes = stringBytes;
    mostItems = items;
    return this;
  }

  /** The index in the array of the next byte. */
  public int at() {
    return at;
  }

  public int remaining() {
    return end - at;
  }

  public int int8() {
    return bytes[skip(1)] & 0xFF;
  }

  public int int32() {
    int from = skip(4);
    int value = 0;
    for (int i = 0; i < 4; i++) {
      value = value << 8 | (bytes[from + i] & 0xFF);
    }
    return value;
  }

  public long int64() {
    return (long) int32() << 32 | (int32() & 0xFFFFFFFFL);
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      int next = int8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return (value >>> 1) ^ -(value & 1);
      }
    }
    throw new MalformedException("a number runs past 10 bytes");
  }

  public int varint32() {
    long value = varint();
    if (value != (int) value) {
      throw new MalformedException(value + " does not fit 32 bits");
    }
    return (int) value;
  }

  /** A count of things that follow, each at least a byte long. */
  public int length() {
    long length = varint();
    if (length < 0 || length > remaining()) {
      throw new MalformedException(
          "a length of " + length + " with " + remaining() + " bytes left");
    }
    return (int) length;
  }

  /** A length that may be no more than a limit. */
  public int length(int most, String unit) {
    int length = length();
    if (length > most) {
      throw new MalformedException(length + " " + unit + "; the limit is " + most);
    }
    return length;
  }

  /** The length of a list. */
  public int items() {
    return length(mostItems, "items in a list");
  }

  public byte[] bytes() {
    int from = skip(length());
    return Arrays.copyOfRange(bytes, from, at);
  }

  /** As {@link #bytes}, but in place. */
  public ByteSlice slice() {
    int length = length();
    return new ByteSlice(bytes, skip(length), length);
  }

  public String string() {
    int from = skip(length(mostStringBytes, "bytes in a string"));
    return new String(bytes, from, at - from, StandardCharsets.UTF_8);
  }

  /** Passes over bytes, and returns where they start. */
  public int skip(int length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedException(
          "truncated: " + length + " bytes wanted, " + remaining() + " left");
    }
    at += length;
    return at - length;
  }

  public void expectEnd() {
    if (at != end) {
      throw new MalformedException(remaining() + " bytes left over");
    }
  }
}
