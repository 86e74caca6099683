package dev.braid.sim.check;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/** Numbered values that can be found among a disk's bytes without knowing the disk's format. */
public final class Marker {
  private static final long MAGIC = 0xB7A1D5EED0C0FFEEL;
  private static final int BYTES = Long.BYTES + Integer.BYTES;

  private Marker() {}

  public static byte[] value(int number, int length) {
    return value(number, length, 0);
  }

  /** That share of what follows the number is noise, which does not compress. The rest is zeros. */
  public static byte[] value(int number, int length, double noise) {
    ByteBuffer value = ByteBuffer.allocate(Math.max(BYTES, length)).putLong(MAGIC).putInt(number);
    byte[] random = new byte[(int) (noise * value.remaining())];
    new SplittableRandom(number).nextBytes(random);
    return value.put(random).array();
  }

  /** Reports each number below the limit whose value starts within the bytes. */
  public static void find(byte[] bytes, int limit, IntConsumer found) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int at = 0; at + BYTES <= bytes.length; at++) {
      if (bytes[at] == (byte) (MAGIC >>> 56) && buffer.getLong(at) == MAGIC) {
        int number = buffer.getInt(at + Long.BYTES);
        if (number >= 0 && number < limit) {
          found.accept(number);
        }
      }
    }
  }
}
