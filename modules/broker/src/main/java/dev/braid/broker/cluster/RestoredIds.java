package dev.braid.broker.cluster;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * The IDs that a cluster takes when it is restored from a backup. Each is 39 random bits, and 24
 * that check them against the ID of the founding. So an ID that is mistyped, or that belongs to
 * another cluster, is refused.
 */
public final class RestoredIds {
  private static final int CHECK_BITS = 24;

  private RestoredIds() {}

  public static long draw(long foundingId, RandomGenerator random) {
    return checked(random.nextLong(1, Long.MAX_VALUE >>> CHECK_BITS), foundingId);
  }

  public static boolean isOf(long foundingId, long id) {
    return foundingId != 0 && id > 0 && id == checked(id >>> CHECK_BITS, foundingId);
  }

  private static long checked(long drawn, long foundingId) {
    CRC32C check = new CRC32C();
    check.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(drawn).putLong(foundingId).flip());
    return drawn << CHECK_BITS | check.getValue() >>> (Integer.SIZE - CHECK_BITS);
  }
}
