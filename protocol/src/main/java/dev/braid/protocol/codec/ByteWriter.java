package dev.braid.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Appends big-endian and variable-length values to a growing array. */
public final class ByteWriter {
  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public int size() {
    return size;
  }

  public ByteWriter int8(int value) {
    int at = claim(1);
    bytes[at] = (byte) value;
    return this;
  }

  public ByteWriter int32(int value) {
    int at = claim(4);
    for (int i = 0; i < 4; i++) {
      bytes[at + i] = (byte) (value >>> (24 - 8 * i));
    }
    return this;
  }

  public ByteWriter int64(long value) {
    return int32((int) (value >>> 32)).int32((int) value);
  }

  /** Zigzag, then seven bits a byte, lowest first. */
  public ByteWriter varint(long value) {
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      int8((int) rest | 0x80);
    }
    return int8((int) rest);
  }

  /** The length, then the bytes. */
  public ByteWriter bytes(byte[] value) {
    return varint(value.length).raw(value, 0, value.length);
  }

  public ByteWriter string(String value) {
    return bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public ByteWriter raw(byte[] source, int from, int length) {
    int at = claim(length);
    System.arraycopy(source, from, bytes, at, length);
    return this;
  }

  /** Makes room for the caller to fill in {@link #array}, and returns where it starts. */
  public int claim(int length) {
    if (length > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
    }
    size += length;
    return size - length;
  }

  /** The backing array, valid until the next write. */
  public byte[] array() {
    return bytes;
  }

  /** What was written. The writer must not be used again. */
  public byte[] finish() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }
}
