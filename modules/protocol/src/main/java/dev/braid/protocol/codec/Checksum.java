package dev.braid.protocol.codec;

import java.util.zip.CRC32C;

/** CRC-32C, by which Braid detects damage. */
public final class Checksum {
  private Checksum() {}

  public static int of(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }

  /** Fills the first four bytes with the checksum of the rest. */
  public static byte[] stamp(byte[] bytes) {
    BigEndian.putInt32(bytes, 0, of(bytes, 4, bytes.length - 4));
    return bytes;
  }

  /** Whether the first four bytes of the stretch are the checksum of the rest of it. */
  public static boolean isStamped(byte[] bytes, int from, int length) {
    return length >= 4 && BigEndian.int32(bytes, from) == of(bytes, from + 4, length - 4);
  }
}
