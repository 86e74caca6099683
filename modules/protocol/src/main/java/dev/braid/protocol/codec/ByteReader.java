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
    return BigEndian.int32(bytes, skip(Integer.BYTES));
  }

  public long int64() {
    return BigEndian.int64(bytes, skip(Long.BYTES));
  }

  public long varint() {
    if (at == end || bytes[at] < 0) {
      return longVarint();
    }
    int only = bytes[at++];
    return (only >>> 1) ^ -(only & 1);
  }

  /** Up to eight bytes are read at once, since a loop over them would be mispredicted. */
  private long longVarint() {
    long word = remaining() < Long.BYTES ? -1 : Long.reverseBytes(BigEndian.int64(bytes, at));
    long lasts = ~word & 0x8080808080808080L;
    if (lasts == 0) {
      return varintByBytes();
    }
    at += (Long.numberOfTrailingZeros(lasts) + 1) >>> 3;
    word &= lasts ^ (lasts - 1);
    word = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
    word = (word & 0x00003FFF00003FFFL) | (word & 0x3FFF00003FFF0000L) >>> 2;
    word = (word & 0x000000000FFFFFFFL) | (word & 0x0FFFFFFF00000000L) >>> 4;
    return (word >>> 1) ^ -(word & 1);
  }

  private long varintByBytes() {
    long value = 0;
    for (int i = at, shift = 0; shift < 64; shift += 7) {
      if (i == end) {
        throw truncated(i + 1 - at);
      }
      byte next = bytes[i++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        at = i;
        return (value >>> 1) ^ -(value & 1);
      }
    }
    throw tooLong();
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
      throw badLength(length);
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
      throw truncated(length);
    }
    at += length;
    return at - length;
  }

  /** Returns to a place that {@link #at} gave. */
  public void backTo(int earlier) {
    at = earlier;
  }

  public void expectEnd() {
    if (at != end) {
      throw new MalformedException(remaining() + " bytes left over");
    }
  }

  // The errors are made apart, so that what reads a field is small enough to be inlined.

  private MalformedException truncated(int length) {
    return new MalformedException(
        "truncated: " + length + " bytes wanted, " + remaining() + " left");
  }

  private MalformedException badLength(long length) {
    return new MalformedException("a length of " + length + " with " + remaining() + " bytes left");
  }

  private static MalformedException tooLong() {
    return new MalformedException("a number runs past 10 bytes");
  }
}
