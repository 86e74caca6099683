package dev.braid.archive.format;

import dev.braid.protocol.codec.BigEndian;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * An object of blocks in the order of their keys, behind a table of them. Any range of keys is two
 * reads away.
 *
 * <pre>
 * tableLength:int32  table  block*
 * </pre>
 */
final class BlockFile {
  /** It nearly always has the whole table. */
  private static final int FIRST_READ_BYTES = 16 << 10;

  private static final Packed<Table> TABLE = new Packed<>(Table.class);

  private record Block(long firstKey, long lastKey, int at, int length, int checksum) {}

  private record Table(List<Block> blocks) {}

  /** Takes blocks in the order of their keys. */
  static final class Writer {
    private final List<Block> blocks = new ArrayList<>();
    private final List<byte[]> bodies = new ArrayList<>();
    private int size;

    void add(long firstKey, long lastKey, byte[] bytes) {
      byte[] packed = Packed.packBytes(bytes);
      blocks.add(new Block(firstKey, lastKey, size, packed.length, BigEndian.int32(packed, 0)));
      bodies.add(packed);
      size += packed.length;
    }

    byte[] finish() {
      byte[] table = TABLE.pack(new Table(blocks));
      ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + table.length + size);
      out.putInt(table.length).put(table);
      bodies.forEach(out::put);
      return out.array();
    }
  }

  private final Archive archive;
  private final String name;
  private final byte[] start;
  private final int blocksAt;
  private final List<Block> blocks;

  BlockFile(Archive archive, String name) {
    this.archive = archive;
    this.name = name;
    this.start = archive.read(name, 0, FIRST_READ_BYTES);
    int tableLength = start.length < Integer.BYTES ? 0 : BigEndian.int32(start, 0);
    this.blocksAt = Integer.BYTES + tableLength;
    this.blocks = TABLE.unpack(bytes(Integer.BYTES, tableLength), archive.describe(name)).blocks;
  }

  /** That of the table, which has every block's. */
  static int checksumOf(byte[] file) {
    return BigEndian.int32(file, Integer.BYTES);
  }

  int checksum() {
    return checksumOf(start);
  }

  /** Gives each block that may have keys from the first to the last. */
  void read(long firstKey, long lastKey, Consumer<ByteReader> each) {
    List<Block> wanted =
        blocks.stream().filter(it -> it.firstKey <= lastKey && firstKey <= it.lastKey).toList();
    if (wanted.isEmpty()) {
      return;
    }
    int from = wanted.getFirst().at;
    byte[] bytes = bytes(blocksAt + from, wanted.getLast().at + wanted.getLast().length - from);
    for (Block block : wanted) {
      byte[] packed = Arrays.copyOfRange(bytes, block.at - from, block.at - from + block.length);
      if (BigEndian.int32(packed, 0) != block.checksum) {
        throw damaged();
      }
      each.accept(new ByteReader(Packed.unpackBytes(packed, archive.describe(name))));
    }
  }

  private byte[] bytes(int from, int length) {
    if (length <= 0) {
      throw damaged();
    }
    byte[] bytes =
        length <= start.length - from
            ? Arrays.copyOfRange(start, from, from + length)
            : archive.read(name, from, length);
    if (bytes.length != length) {
      throw damaged();
    }
    return bytes;
  }

  ArchiveException damaged() {
    return new ArchiveException(archive.describe(name) + " is damaged");
  }

  /** A block of ascending numbers, each as its distance from the last. */
  static byte[] encodeAscending(long[] numbers, int from, int to) {
    ByteWriter out = new ByteWriter();
    for (int i = from; i < to; i++) {
      out.varint(numbers[i] - (i == from ? 0 : numbers[i - 1]));
    }
    return out.finish();
  }

  /** The numbers in such blocks. */
  LongStream readAscending(long firstKey, long lastKey) {
    LongStream.Builder numbers = LongStream.builder();
    read(
        firstKey,
        lastKey,
        in -> {
          for (long number = 0; in.remaining() > 0; ) {
            number += in.varint();
            numbers.add(number);
          }
        });
    return numbers.build();
  }
}
