package dev.braid.log.store;

import static dev.braid.log.store.CompressedFile.BLOCK_BYTES;
import static dev.braid.log.store.CompressedFile.CHECKSUM_BYTES;
import static dev.braid.log.store.CompressedFile.MOST_STORED_BYTES;
import static dev.braid.protocol.Invariant.check;

import com.github.luben.zstd.Zstd;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.BigEndian;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.port.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Makes the bytes of one {@link CompressedFile}, off the loop. */
public final class Compressor {
  /** On payment events, level 3 saves only a hundredth more. */
  private static final int LEVEL = 1;

  private static final int SAMPLES = 8;
  private static final int SAMPLE_BYTES = 16 << 10;

  /** To save less is not worth writing the rest again. */
  private static final double LEAST_SAVING = 0.25;

  private final byte[] plain = new byte[BLOCK_BYTES];
  private final byte[] stored = new byte[MOST_STORED_BYTES];
  private final byte[] unpacked = new byte[BLOCK_BYTES];
  private final List<Integer> bounds = new ArrayList<>(List.of(0));
  private int filled;

  /** Judges by samples from all over a plain segment. False too if those cannot be read. */
  public static boolean shrinks(Files files, Segment segment) {
    int count = Math.clamp(segment.logBytes() / SAMPLE_BYTES, 1, SAMPLES);
    long stride = segment.logBytes() / count;
    byte[] sample = new byte[(int) Math.min(SAMPLE_BYTES, stride)];
    long storedBytes = 0;
    files.expectJumps(segment.logFile());
    for (int i = 0; i < count; i++) {
      if (!files.read(segment.logFile(), i * stride, sample, 0, sample.length)) {
        return false;
      }
      storedBytes += Zstd.compress(sample, LEVEL).length;
    }
    return storedBytes <= (1 - LEAST_SAVING) * count * sample.length;
  }

  /** Takes the next plain bytes, and writes whatever blocks they complete. */
  public void add(byte[] bytes, int from, int length, ByteWriter out) {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, BLOCK_BYTES - filled);
      System.arraycopy(bytes, from + done, plain, filled, count);
      done += count;
      filled += count;
      if (filled == BLOCK_BYTES) {
        writeBlock(out);
      }
    }
  }

  /** Writes the rest of the file. */
  public void finish(ByteWriter out) {
    if (filled > 0) {
      writeBlock(out);
    }
    bounds.reversed().forEach(out::int32);
  }

  /** Every replica would make the same mistake, and then delete its source. So it reads it back. */
  private void writeBlock(ByteWriter out) {
    int room = stored.length - CHECKSUM_BYTES;
    long frame = Zstd.compressByteArray(stored, CHECKSUM_BYTES, room, plain, 0, filled, LEVEL);
    int length = CHECKSUM_BYTES + Math.toIntExact(frame);
    int number = bounds.size() - 1;
    BigEndian.putInt32(stored, 0, CompressedFile.checksum(stored, 0, length, number));
    int found = CompressedFile.unpack(stored, 0, length, number, unpacked);
    check(Arrays.equals(plain, 0, filled, unpacked, 0, found), "a compressed block reads back");
    out.raw(stored, 0, length);
    bounds.add(Math.addExact(bounds.getLast(), length));
    filled = 0;
  }
}
