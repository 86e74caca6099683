package dev.braid.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends big-endian and variable-length values to a growing array. */
public final class ByteWriter {
  /** An array at least this long is copied only once, straight into the result. */
  private static final int DEFERRED_COPY_BYTES = 96;

  /**
   * An array that is not copied until {@link #finish}, and the index of {@code bytes} at which it
   * belongs.
   */
  private record DeferredCopy(int at, byte[] value) {}

  private byte[] bytes;
  private int size;
  private @Nullable List<DeferredCopy> deferredCopies;
  private int deferredBytes;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public int size() {
    return size + deferredBytes;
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

  /** How many bytes {@link #varint} writes for a value. */
  public static int varintBytes(long value) {
    return (70 - Long.numberOfLeadingZeros(((value << 1) ^ (value >> 63)) | 1)) / 7;
  }

  /** The length, then the bytes, which must not change until {@link #finish}. */
  public ByteWriter bytes(byte[] value) {
    varint(value.length);
    if (value.length < DEFERRED_COPY_BYTES) {
      return raw(value, 0, value.length);
    }
    deferredCopies = deferredCopies == null ? new ArrayList<>(1) : deferredCopies;
    deferredCopies.add(new DeferredCopy(size, value));
    deferredBytes += value.length;
    return this;
  }

  public ByteWriter string(String value) {
    return bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public ByteWriter raw(byte[] source, int from, int length) {
    int at = claim(length);
    System.arraycopy(source, from, bytes, at, length);
    return this;
  }

  /** Reserves space, and returns its index. */
  private int claim(int length) {
    if (length > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
    }
    size += length;
    return size - length;
  }

  /** Returns what was written. The writer must not be used again. */
  public byte[] finish() {
    if (deferredCopies == null) {
      return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }
    byte[] whole = new byte[size()];
    int from = 0;
    int to = 0;
    for (DeferredCopy copy : deferredCopies) {
      System.arraycopy(bytes, from, whole, to, copy.at - from);
      to += copy.at - from;
      System.arraycopy(copy.value, 0, whole, to, copy.value.length);
      to += copy.value.length;
      from = copy.at;
    }
    System.arraycopy(bytes, from, whole, to, size - from);
    return whole;
  }
}
