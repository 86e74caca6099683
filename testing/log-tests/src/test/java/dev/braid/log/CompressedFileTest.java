package dev.braid.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.CompressedFile;
import dev.braid.log.store.Compressor;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.port.Files;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedFileTest {
  private static final int BLOCK = 64 << 10;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, BLOCK - 1, BLOCK, BLOCK + 1, 5 * BLOCK, 5 * BLOCK + 77})
  void anyStretchReadsBackAndNothingPastTheEnd(int size) {
    byte[] plain = new byte[size];
    random.nextBytes(plain);
    Arrays.fill(plain, size / 2, size, (byte) 7);
    CompressedFile file = open(compress(plain));

    for (int i = 0; i < 300; i++) {
      int at = random.nextInt(size);
      byte[] read = new byte[1 + random.nextInt(Math.min(size - at, 1 << random.nextInt(19)))];
      assertThat(file.read(at, read, read.length)).isTrue();
      assertThat(Arrays.equals(read, 0, read.length, plain, at, at + read.length)).isTrue();
    }
    assertThat(file.read(0, new byte[size], size)).isTrue();
    for (long at : List.of(-1L, size - 1L, (long) size, size + 3L * BLOCK, 1L << 31)) {
      assertThat(file.read(at, new byte[2], 2)).as("at %d", at).isFalse();
    }
  }

  @Test
  void everyFlippedBitIsNoticedAndCostsAtMostTwoBlocks() {
    byte[] plain = blocksOfTheirNumbers(4);
    byte[] stored = compress(plain);
    for (int bit = 0; bit < stored.length * Byte.SIZE; bit++) {
      byte[] damaged = stored.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertThat(soundBlocks(damaged, plain)).as("bit %d", bit).isBetween(2, 3);
    }
  }

  @Test
  void aFileOfAnotherLengthGivesNoWrongBytes() {
    byte[] plain = blocksOfTheirNumbers(4);
    byte[] stored = compress(plain);
    for (int size = 0; size < stored.length + 20; size++) {
      int sound = soundBlocks(Arrays.copyOf(stored, size), plain);
      assertThat(sound).as("of %d bytes", size).isEqualTo(size == stored.length ? 4 : 0);
    }
  }

  /** A later version of zstd may write other bytes, and must still read these. */
  @Test
  void aFileOfFormat6StaysReadable() {
    String stored =
        "a6e3392928b52ffd6000ff5500001001010100fb7f1d6001"
            + "6408b26828b52ffd6000ff5500001002020100fb7f1d6001"
            + "000000300000001800000000";
    assertThat(soundBlocks(HexFormat.of().parseHex(stored), blocksOfTheirNumbers(2))).isEqualTo(2);
  }

  private static byte[] blocksOfTheirNumbers(int count) {
    byte[] plain = new byte[count * BLOCK];
    for (int i = 0; i < count; i++) {
      Arrays.fill(plain, i * BLOCK, (i + 1) * BLOCK, (byte) (i + 1));
    }
    return plain;
  }

  /** Whatever can be read must be right. */
  private static int soundBlocks(byte[] stored, byte[] plain) {
    CompressedFile file = open(stored);
    byte[] read = new byte[BLOCK];
    int sound = 0;
    for (int at = 0; at < plain.length; at += BLOCK) {
      if (file.read(at, read, BLOCK)) {
        assertThat(Arrays.equals(read, 0, BLOCK, plain, at, at + BLOCK)).isTrue();
        sound++;
      }
    }
    return sound;
  }

  private byte[] compress(byte[] plain) {
    Compressor compressor = new Compressor();
    ByteWriter out = new ByteWriter();
    for (int at = 0, length; at < plain.length; at += length) {
      length = Math.min(plain.length - at, random.nextInt(2 * BLOCK));
      compressor.add(plain, at, length, out);
    }
    compressor.finish(out);
    return out.finish();
  }

  private static CompressedFile open(byte[] stored) {
    Files files =
        new Files() {
          @Override
          public List<String> list() {
            return List.of("file");
          }

          @Override
          public long size(String file) {
            return stored.length;
          }

          @Override
          public boolean read(String file, long at, byte[] into, int from, int length) {
            if (at + length > stored.length) {
              return false;
            }
            System.arraycopy(stored, (int) at, into, from, length);
            return true;
          }

          @Override
          public void settle(String file) {}
        };
    return new CompressedFile(files, "file");
  }
}
