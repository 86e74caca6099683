package dev.braid.broker.lane;

import dev.braid.log.Segment;
import dev.braid.protocol.codec.BigEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The index of one lane's messages in one recent segment. It is built in memory in the form that it
 * has on disk: blocks of a checksum and then up to {@link #BLOCK_ITEMS} items, in offset order.
 *
 * <pre>
 * item = position:8  at:4  length:4  millisSinceFirst:4  recordChecksum:4
 * </pre>
 */
public final class Run {
  public static final int BLOCK_ITEMS = 512;
  public static final int ITEM_BYTES = 24;
  static final int BLOCK_BYTES = 4 + BLOCK_ITEMS * ITEM_BYTES;

  /**
   * An item this long after the first, or longer, has the time of the run's last. A leader closes
   * the segment with the first such entry, so that is exact.
   */
  static final int MOST_MILLIS = Integer.MAX_VALUE;

  /** Where an item's fields are. */
  public static final int AT = 8;

  public static final int LENGTH = 12;
  public static final int MILLIS = 16;
  public static final int CHECKSUM = 20;

  /**
   * What is true of a run wherever it is stored.
   *
   * @param bytesBefore the size of all the lane's earlier records, trimmed ones included
   */
  public record Summary(
      int segment,
      long firstOffset,
      int count,
      long firstMillis,
      long lastMillis,
      long firstUptimeMillis,
      long lastUptimeMillis,
      long bytesBefore,
      long bytes) {
    public long endOffset() {
      return firstOffset + count;
    }

    /** The time of an item, from its {@link #MILLIS}. */
    public long millisOf(int sinceFirst) {
      return sinceFirst == MOST_MILLIS ? lastMillis : firstMillis + sinceFirst;
    }

    /** About when one of its messages was stored. */
    public long millisAt(long offset) {
      return firstMillis + (lastMillis - firstMillis) * (offset - firstOffset) / count;
    }

    public boolean contains(long offset) {
      return firstOffset <= offset && offset < endOffset();
    }
  }

  private final int segment;
  private String logFile;
  private final long firstOffset;
  private final LogClock first;
  private final long bytesBefore;
  private LogClock last;
  private int count;
  private long bytes;

  /** Items never change, so readers may share the arrays. */
  private final List<byte[]> blocks = new ArrayList<>();

  private byte[] lastBlock;

  /** See {@link LaneIndex}. Null until its segment closes. */
  private List<Summary> children;

  public Run(int segment, long firstOffset, long bytesBefore, LogClock first) {
    this.segment = segment;
    this.firstOffset = firstOffset;
    this.bytesBefore = bytesBefore;
    this.first = first;
    this.last = first;
  }

  public Summary summary() {
    return new Summary(
        segment,
        firstOffset,
        count,
        first.timeMillis(),
        last.timeMillis(),
        first.uptimeMillis(),
        last.uptimeMillis(),
        bytesBefore,
        bytes);
  }

  public int segment() {
    return segment;
  }

  String logFile() {
    logFile = logFile == null ? Segment.logFile(segment) : logFile;
    return logFile;
  }

  long firstOffset() {
    return firstOffset;
  }

  public static int itemAt(int item) {
    return 4 + item % BLOCK_ITEMS * ITEM_BYTES;
  }

  public void add(long position, int at, int length, LogClock clock, int checksum) {
    int itemAt = itemAt(count);
    if (count % BLOCK_ITEMS == 0) {
      lastBlock = new byte[count == 0 ? itemAt(8) : BLOCK_BYTES];
      blocks.add(lastBlock);
    } else if (itemAt == lastBlock.length) {
      resizeLastBlock(2 * itemAt - 4);
    }
    int sinceFirst = (int) Math.min(MOST_MILLIS, clock.timeMillis() - first.timeMillis());
    BigEndian.putInt64(lastBlock, itemAt, position);
    BigEndian.putInt32(lastBlock, itemAt + AT, at);
    BigEndian.putInt32(lastBlock, itemAt + LENGTH, length);
    BigEndian.putInt32(lastBlock, itemAt + MILLIS, sinceFirst);
    BigEndian.putInt32(lastBlock, itemAt + CHECKSUM, checksum);
    count++;
    bytes += length;
    last = clock;
  }

  private void resizeLastBlock(int length) {
    lastBlock = Arrays.copyOf(lastBlock, length);
    blocks.set(blocks.size() - 1, lastBlock);
  }

  /** Returns what the segment's index file must hold of it. */
  IndexFile.Content close(long lane, List<Summary> earlier) {
    children = earlier;
    resizeLastBlock(itemAt(count - 1) + ITEM_BYTES);
    return new IndexFile.Content(lane, new IndexFile.Node(summary(), children), blocks);
  }

  boolean isClosed() {
    return children != null;
  }

  List<Summary> children() {
    return children;
  }

  List<byte[]> blocks() {
    return blocks;
  }

  long position(long offset) {
    int item = (int) (offset - firstOffset);
    return BigEndian.int64(blocks.get(item / BLOCK_ITEMS), itemAt(item));
  }

  /** One of an item's four-byte fields, by its place in the item. */
  public int field(long offset, int place) {
    int item = (int) (offset - firstOffset);
    return BigEndian.int32(blocks.get(item / BLOCK_ITEMS), itemAt(item) + place);
  }
}
