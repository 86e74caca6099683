package dev.braid.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Appends big-endian and variable-length values to a growing array. */
public final class ByteWriter {
  /** An array this long is copied only once, straight into the result. */
  private static final int LOAN_BYTES = 96;

  private static final byte[] NOTHING = {};

  /**
   * An array that is not copied until {@link #finish}, and the index of {@code bytes} at which it
   * belongs.
   */
  private record Loan(int at, byte[] source, int from, int length) {}

  private byte[] bytes;
  private int size;
  private List<Loan> loans = List.of();
  private int lentBytes;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    this(new byte[capacity], 0);
  }

  private ByteWriter(byte[] bytes, int size) {
    this.bytes = bytes;
    this.size = size;
  }

  /** One that has written these bytes, which must not change. */
  public static ByteWriter holding(byte[] written) {
    return new ByteWriter(written, written.length);
  }

  public int size() {
    return size + lentBytes;
  }

  public ByteWriter int8(int value) {
    int at = claim(1);
    bytes[at] = (byte) value;
    return this;
  }

  public ByteWriter int32(int value) {
    int at = claim(4);
    BigEndian.putInt32(bytes, at, value);
    return this;
  }

  public ByteWriter int64(long value) {
    int at = claim(8);
    BigEndian.putInt64(bytes, at, value);
    return this;
  }

  /** Zigzag, then seven bits a byte, lowest first. */
  public ByteWriter varint(long value) {
    long rest = (value << 1) ^ (value >> 63);
    int at = claim(varintBytes(value));
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    return this;
  }

  /** How many bytes {@link #varint} writes for a value. */
  public static int varintBytes(long value) {
    return (70 - Long.numberOfLeadingZeros(((value << 1) ^ (value >> 63)) | 1)) / 7;
  }

  /** The length, then the bytes, which must not change until {@link #finish}. */
  public ByteWriter bytes(byte[] value) {
    return bytes(value, 0, value.length);
  }

  public ByteWriter bytes(ByteSlice value) {
    return bytes(value.bytes(), value.from(), value.length());
  }

  public ByteWriter bytes(byte[] source, int from, int length) {
    return varint(length).lend(source, from, length);
  }

  /** As {@link #raw}, for bytes that will not change until {@link #finish}. */
  public ByteWriter lend(byte[] source, int from, int length) {
    if (length < LOAN_BYTES) {
      return raw(source, from, length);
    }
    loans = loans.isEmpty() ? new ArrayList<>(1) : loans;
    loans.add(new Loan(size, source, from, length));
    lentBytes += length;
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

  /** Makes room, and returns where it starts. */
  private int claim(int length) {
    if (length > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
    }
    size += length;
    return size - length;
  }

  /** As {@link #finish}, but with no copy to trim it. */
  public ByteSlice slice() {
    return loans.isEmpty() ? new ByteSlice(bytes, 0, size) : ByteSlice.of(finish());
  }

  /** As {@link #finish}, in parts that are not copied. */
  public List<ByteSlice> parts() {
    List<ByteSlice> parts = new ArrayList<>(2 * loans.size() + 1);
    int from = 0;
    for (Loan loan : loans) {
      parts.add(new ByteSlice(bytes, from, loan.at - from));
      parts.add(new ByteSlice(loan.source, loan.from, loan.length));
      from = loan.at;
    }
    parts.add(new ByteSlice(bytes, from, size - from));
    return parts;
  }

  /** What was written. The writer must not be used again. */
  public byte[] finish() {
    if (loans.isEmpty()) {
      return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }
    return finishBehind(NOTHING);
  }

  /** A copy of what was written. The writer is then empty, and keeps its capacity. */
  public byte[] take() {
    byte[] written = loans.isEmpty() ? Arrays.copyOf(bytes, size) : finishBehind(NOTHING);
    size = 0;
    loans = List.of();
    lentBytes = 0;
    return written;
  }

  /** As {@link #finish}, in one array with a header. */
  public byte[] finishBehind(byte[] header) {
    byte[] whole = Arrays.copyOf(header, header.length + size());
    int from = 0;
    int to = header.length;
    for (Loan loan : loans) {
      System.arraycopy(bytes, from, whole, to, loan.at - from);
      to += loan.at - from;
      System.arraycopy(loan.source, loan.from, whole, to, loan.length);
      to += loan.length;
      from = loan.at;
    }
    System.arraycopy(bytes, from, whole, to, size - from);
    return whole;
  }
}
