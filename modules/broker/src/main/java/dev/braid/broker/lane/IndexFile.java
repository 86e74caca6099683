package dev.braid.broker.lane;

import dev.braid.log.Segment;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.port.Files;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A segment's index file: a sorted table of its runs, and then each run's node and blocks. Every
 * part has its own checksum, so that a lookup reads only what it needs. Reads block, and throw
 * {@link UnreadableException}.
 *
 * <pre>
 * file = checksum:4 rows:4  row*  ( node block* )*
 * row  = checksum:4 lane:8 segment:4 nodeAt:4 nodeBytes:4 recordBytes:4
 * </pre>
 */
public final class IndexFile {
  private static final int HEADER_BYTES = 8;
  private static final int ROW_BYTES = 28;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** The file does not say its format, so its layout is fixed. */
  private static final Codec<Node> NODE = Codec.fixed(Node.class, Format.OLDEST);

  /** As a row's segment number, it comes before every real one, and so is never retained. */
  private static final int UNUSED = 0;

  /** A run, and the earlier runs of its lane that it links to. See {@link LaneIndex}. */
  public record Node(Run.Summary run, List<Run.Summary> children) {}

  /** A run to be written. */
  public record Content(long lane, Node node, List<byte[]> blocks) {
    /** Records that were sent to a lane, and are in none of its runs. */
    static Content unused(long lane, long bytes) {
      Run.Summary empty = new Run.Summary(UNUSED, 0, 0, 0, 0, 0, 0, 0, bytes);
      return new Content(lane, new Node(empty, List.of()), List.of());
    }
  }

  /** A compacted segment may hold several runs of a lane, each under its original number. */
  public record Row(long lane, int segment, int nodeAt, int nodeBytes, int recordBytes) {
    public boolean isUnused() {
      return segment == UNUSED;
    }
  }

  private final Files files;
  private final Segment segment;
  private final String name;

  public IndexFile(Files files, Segment segment) {
    this.files = files;
    this.segment = segment;
    this.name = segment.indexFile();
  }

  /** The file's bytes, in order; none if it has no runs. It fills in the blocks' checksums. */
  public static List<byte[]> encode(int segment, List<Content> runs) {
    if (runs.isEmpty()) {
      return List.of();
    }
    ByteWriter table = new ByteWriter(HEADER_BYTES + runs.size() * ROW_BYTES);
    table.raw(stamp(new ByteWriter().int32(0).int32(runs.size()), segment, 0), 0, HEADER_BYTES);
    List<byte[]> file = new ArrayList<>();
    int at = HEADER_BYTES + runs.size() * ROW_BYTES;
    Comparator<Content> order =
        Comparator.comparingLong(Content::lane).thenComparingInt(it -> it.node.run.segment());
    for (Content content : runs.stream().sorted(order).toList()) {
      Run.Summary run = content.node.run;
      ByteWriter out = new ByteWriter().int32(0);
      NODE.write(out, content.node);
      byte[] node = stamp(out, segment, at);
      ByteWriter row = new ByteWriter(ROW_BYTES).int32(0).int64(content.lane).int32(run.segment());
      row.int32(at).int32(node.length).int32(Math.toIntExact(run.bytes()));
      table.raw(stamp(row, segment, table.size()), 0, ROW_BYTES);
      file.add(node);
      at += node.length;
      long offset = run.firstOffset();
      for (byte[] block : content.blocks) {
        ByteBuffer.wrap(block).putInt(0, checksum(block, content.lane, offset));
        file.add(block);
        at += block.length;
        offset += Run.BLOCK_ITEMS;
      }
    }
    file.addFirst(table.finish());
    return file;
  }

  private static byte[] stamp(ByteWriter out, int segment, long at) {
    byte[] bytes = out.finish();
    return ByteBuffer.wrap(bytes).putInt(0, checksum(bytes, segment, at)).array();
  }

  /** It covers where the bytes belong, so that whole ones in the wrong place are noticed. */
  static int checksum(byte[] bytes, long owner, long at) {
    return Checksum.of(bytes, 4, bytes.length - 4)
        ^ Long.hashCode((owner * GOLDEN_RATIO + at + 1) * GOLDEN_RATIO);
  }

  /** Reads the whole table, and so checks all of it. */
  public List<Row> rows() {
    List<Row> rows = new ArrayList<>();
    for (int i = 0, count = rowCount(); i < count; i++) {
      rows.add(row(i));
    }
    return rows;
  }

  /** The run that a lane has under a segment number. */
  public StoredRun find(long lane, int number) {
    for (int low = 0, high = rowCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      Row row = row(middle);
      int order = row.lane != lane ? Long.compare(row.lane, lane) : row.segment - number;
      if (order == 0) {
        return open(row);
      }
      low = order < 0 ? middle + 1 : low;
      high = order > 0 ? middle : high;
    }
    throw unreadable();
  }

  /** The first of a lane's runs that passes a test. It reads the whole table. */
  public Optional<StoredRun> first(long lane, Predicate<Run.Summary> test) {
    return rows().stream()
        .filter(row -> row.lane == lane && !row.isUnused())
        .map(this::open)
        .filter(it -> test.test(it.summary()))
        .findFirst();
  }

  public StoredRun open(Row row) {
    Node node = NODE.read(stamped(row.nodeAt, row.nodeBytes));
    if (node.run.segment() != row.segment || node.run.bytes() != row.recordBytes) {
      throw unreadable();
    }
    long blocksAt = (long) row.nodeAt + row.nodeBytes;
    return new StoredRun(
        node,
        segment.logFile(),
        segment.compressed(),
        number -> block(row.lane, node.run, blocksAt, number));
  }

  private byte[] block(long lane, Run.Summary run, long blocksAt, int number) {
    int items = Math.min(Run.BLOCK_ITEMS, run.count() - number * Run.BLOCK_ITEMS);
    byte[] block = read(blocksAt + (long) number * Run.BLOCK_BYTES, 4 + items * Run.ITEM_BYTES);
    long firstOffset = run.firstOffset() + (long) number * Run.BLOCK_ITEMS;
    if (ByteBuffer.wrap(block).getInt(0) != checksum(block, lane, firstOffset)) {
      throw unreadable();
    }
    return block;
  }

  private int rowCount() {
    return segment.indexBytes() == 0 ? 0 : stamped(0, HEADER_BYTES).int32();
  }

  private Row row(int number) {
    ByteReader in = stamped(HEADER_BYTES + (long) number * ROW_BYTES, ROW_BYTES);
    return new Row(in.int64(), in.int32(), in.int32(), in.int32(), in.int32());
  }

  private ByteReader stamped(long at, int length) {
    byte[] bytes = read(at, length);
    if (ByteBuffer.wrap(bytes).getInt(0) != checksum(bytes, segment.number(), at)) {
      throw unreadable();
    }
    return new ByteReader(bytes, 4, length - 4);
  }

  private byte[] read(long at, int length) {
    byte[] bytes = new byte[length];
    if (!files.read(name, at, bytes, 0, length)) {
      throw unreadable();
    }
    return bytes;
  }

  private UnreadableException unreadable() {
    return new UnreadableException(segment.number(), name);
  }
}
