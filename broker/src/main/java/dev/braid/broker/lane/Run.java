package dev.braid.broker.lane;

import dev.braid.protocol.codec.Checksum;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The index of one lane's messages in one segment. It is built in memory in the form that it has on
 * disk: blocks of a checksum and then up to {@link #BLOCK_ITEMS} items, in offset order.
 *
 * <pre>
 * item = position:8  at:4  length:4  millisSinceFirst:4  recordChecksum:4
 * </pre>
 */
public final class Run {
  static final int BLOCK_ITEMS = 512;
  static final int ITEM_BYTES = 24;
  static final int BLOCK_BYTES = 4 + BLOCK_ITEMS * ITEM_BYTES;

  /** Its blocks start at {@code indexAt} in its segment's index file. */
  public record Summary(
      int segment,
      long firstOffset,
      int count,
      long indexAt,
      long firstMillis,
      long lastMillis,
      long firstUptimeMillis,
      long lastUptimeMillis,
      long bytes) {
    public long endOffset() {
      return firstOffset + count;
    }
  }

  private final int segment;
  private final long firstOffset;
  private final long firstMillis;
  private final long firstUptimeMillis;
  private int count;
  private long indexAt;
  private long lastMillis;
  private long lastUptimeMillis;
  private long bytes;

  /** Null once they are left to the disk. Items never change, so readers may share the arrays. */
  private List<byte[]> blocks;

  Run(int segment, long firstOffset, LogClock first) {
    this(
        new Summary(segment, firstOffset, 0, 0, first.timeMillis(), 0, first.uptimeMillis(), 0, 0));
    blocks = new ArrayList<>();
  }

  Run(Summary summary) {
    segment = summary.segment;
    firstOffset = summary.firstOffset;
    count = summary.count;
    indexAt = summary.indexAt;
    firstMillis = summary.firstMillis;
    lastMillis = summary.lastMillis;
    firstUptimeMillis = summary.firstUptimeMillis;
    lastUptimeMillis = summary.lastUptimeMillis;
    bytes = summary.bytes;
  }

  public Summary summary() {
    return new Summary(
        segment,
        firstOffset,
        count,
        indexAt,
        firstMillis,
        lastMillis,
        firstUptimeMillis,
        lastUptimeMillis,
        bytes);
  }

  int segment() {
    return segment;
  }

  long endOffset() {
    return firstOffset + count;
  }

  static int itemAt(int item) {
    return 4 + item % BLOCK_ITEMS * ITEM_BYTES;
  }

  void add(long position, int at, int length, LogClock clock, int checksum) {
    int itemAt = itemAt(count);
    if (count % BLOCK_ITEMS == 0) {
      blocks.add(new byte[count == 0 ? itemAt(8) : BLOCK_BYTES]);
    } else if (itemAt == blocks.getLast().length) {
      blocks.set(blocks.size() - 1, Arrays.copyOf(blocks.getLast(), 2 * itemAt - 4));
    }
    int sinceFirst = (int) Math.min(Integer.MAX_VALUE, clock.timeMillis() - firstMillis);
    ByteBuffer.wrap(blocks.getLast())
        .putLong(itemAt, position)
        .putInt(itemAt + 8, at)
        .putInt(itemAt + 12, length)
        .putInt(itemAt + 16, sinceFirst)
        .putInt(itemAt + 20, checksum);
    count++;
    bytes += length;
    lastMillis = clock.timeMillis();
    lastUptimeMillis = clock.uptimeMillis();
  }

  /**
   * Adds its blocks to an index file that is {@code fileBytes} long so far, and returns the new
   * length.
   */
  long close(List<byte[]> file, long fileBytes) {
    indexAt = fileBytes;
    blocks.set(blocks.size() - 1, Arrays.copyOf(blocks.getLast(), itemAt(count - 1) + ITEM_BYTES));
    long at = fileBytes;
    for (byte[] block : blocks) {
      ByteBuffer.wrap(block).putInt(0, checksum(block, segment, at));
      file.add(block);
      at += block.length;
    }
    return at;
  }

  /** It covers where the block belongs, so that a whole block in the wrong place is noticed. */
  static int checksum(byte[] block, int segment, long at) {
    return Checksum.of(block, 4, block.length - 4)
        ^ Long.hashCode(at * 0x9E3779B97F4A7C15L + segment);
  }

  void forgetBlocks() {
    blocks = null;
  }

  /** Null if they are only on disk. */
  List<byte[]> blocks() {
    return blocks;
  }
}
