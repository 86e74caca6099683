package dev.braid.log.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.braid.protocol.codec.BigEndian;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.port.Files;

/**
 * Reads the plain bytes of a compressed log file, within one task off the loop. Each block is
 * {@link #BLOCK_BYTES} of them, or the rest. See journal/compression.md.
 *
 * <pre>
 * file  = block*  bound*
 * block = checksum:4  a frame of zstd
 * bound = at:4
 * </pre>
 *
 * The bounds are where each block starts, and then where the last one ends. They are listed from
 * the file's end backwards, so a reader need not know how many there are.
 */
public final class CompressedFile {
  static final int BLOCK_BYTES = 64 << 10;
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** Bytes that do not shrink grow a little. */
  static final int MOST_STORED_BYTES = BLOCK_BYTES + (1 << 10);

  private final Files files;
  private final String name;
  private final long size;

  /** The block that was read last, which the next read often begins in. */
  private final byte[] plain = new byte[BLOCK_BYTES];

  private long plainNumber = -1;
  private int plainLength;

  public CompressedFile(Files files, String name) {
    this.files = files;
    this.name = name;
    this.size = files.size(name);
  }

  /** Fills the start of the array. False if those bytes are not there, or are damaged. */
  public boolean read(long at, byte[] into, int length) {
    if (at < 0) {
      return false;
    }
    int done = copyOut(at, into, 0, length);
    if (done == length) {
      return true;
    }
    long first = (at + done) / BLOCK_BYTES;
    int[] bounds = bounds(first, (int) ((at + length - 1) / BLOCK_BYTES - first + 1));
    if (bounds.length == 0) {
      return false;
    }
    // In one call, since a cold read pays for each.
    byte[] stored = new byte[bounds[bounds.length - 1] - bounds[0]];
    boolean sound = files.read(name, bounds[0], stored, 0, stored.length);
    for (int i = 0; sound && i + 1 < bounds.length; i++) {
      plainLength =
          unpack(stored, bounds[i] - bounds[0], bounds[i + 1] - bounds[i], first + i, plain);
      plainNumber = first + i;
      sound = plainLength > 0;
      done += copyOut(at + done, into, done, length - done);
    }
    return done == length;
  }

  private int copyOut(long at, byte[] into, int from, int length) {
    int skipped = (int) (at % BLOCK_BYTES);
    int count = Math.min(length, plainLength - skipped);
    if (at / BLOCK_BYTES != plainNumber || count <= 0) {
      return 0;
    }
    System.arraycopy(plain, skipped, into, from, count);
    return count;
  }

  /** None if they are damaged. A wrong one that looks right fails its block's checksum. */
  private int[] bounds(long first, int blocks) {
    byte[] listed = new byte[(blocks + 1) * Integer.BYTES];
    long listedAt = size - first * Integer.BYTES - listed.length;
    if (listedAt < 0 || !files.read(name, listedAt, listed, 0, listed.length)) {
      return new int[0];
    }
    int[] bounds = new int[blocks + 1];
    for (int i = 0; i <= blocks; i++) {
      bounds[i] = BigEndian.int32(listed, (blocks - i) * Integer.BYTES);
      long stored = i == 0 ? MOST_STORED_BYTES : (long) bounds[i] - bounds[i - 1];
      if (bounds[i] < 0 || stored <= CHECKSUM_BYTES || stored > MOST_STORED_BYTES) {
        return new int[0];
      }
    }
    return bounds;
  }

  /** Returns how many plain bytes the block has; or 0, if it is damaged. */
  static int unpack(byte[] stored, int at, int length, long number, byte[] into) {
    if (BigEndian.int32(stored, at) != checksum(stored, at, length, number)) {
      return 0;
    }
    try {
      long count =
          Zstd.decompressByteArray(
              into, 0, BLOCK_BYTES, stored, at + CHECKSUM_BYTES, length - CHECKSUM_BYTES);
      return (int) count;
    } catch (ZstdException e) {
      if (e.getErrorCode() == Zstd.errMemoryAllocation()) {
        throw e; // That says nothing of the file.
      }
      return 0;
    }
  }

  /** It covers the block's number, so that a whole one in the wrong place is noticed. */
  static int checksum(byte[] stored, int at, int length, long number) {
    return Checksum.of(stored, at + CHECKSUM_BYTES, length - CHECKSUM_BYTES) ^ (int) number;
  }
}
