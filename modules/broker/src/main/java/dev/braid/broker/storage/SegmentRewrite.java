package dev.braid.broker.storage;

import dev.braid.broker.lane.IndexFile;
import dev.braid.broker.lane.Run;
import dev.braid.broker.lane.StoredRun;
import dev.braid.broker.lane.UnreadableException;
import dev.braid.log.Segment;
import dev.braid.log.store.Compressor;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Files;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Makes the bytes of one compacted segment from chosen runs of others. Each source is read once,
 * front to back. Its steps run off the loop, one at a time, and throw {@link UnreadableException}.
 */
final class SegmentRewrite {
  /** A step ends once it has read this much. */
  private static final int STEP_BYTES = 128 << 10;

  /**
   * A step that compresses reads more, and puts each lane's records together. Otherwise a reader of
   * one lane would unpack those of all.
   */
  private static final int COMPRESSING_STEP_BYTES = 1 << 20;

  /** A record that has been read and checked. */
  private record Copy(int item, byte[] read, int at, int length) {}

  private final int number;
  private final int span;
  private final SequencedMap<Segment, List<IndexFile.Row>> sources;
  private final List<IndexFile.Content> runs = new ArrayList<>();
  private final CRC32C logChecksum = new CRC32C();
  private long logBytes;
  private long plainBytes;

  /** Null if the file is to be plain. */
  private final Compressor compressor;

  private Segment source;
  private List<ByteBuffer> blocks = List.of();

  /** For each record to copy from the source: its place there, and then its number in blocks. */
  private long[] items = {};

  private int next;

  SegmentRewrite(
      int number, int span, SequencedMap<Segment, List<IndexFile.Row>> sources, boolean compress) {
    this.compressor = compress ? new Compressor() : null;
    this.number = number;
    this.span = span;
    this.sources = sources;
  }

  boolean hasMoreRecords() {
    return next < items.length || !sources.isEmpty();
  }

  /**
   * @param stored the next part of the log file, which may be empty
   */
  record Step(byte[] stored, long bytesRead) {}

  Step nextStep(Files files) {
    ByteWriter out = new ByteWriter();
    long bytesRead =
        next == items.length ? load(sources.pollFirstEntry(), files) : copy(files, out);
    if (compressor != null && !hasMoreRecords()) {
      compressor.finish(out);
    }
    byte[] stored = out.finish();
    logChecksum.update(stored);
    logBytes += stored.length;
    return new Step(stored, bytesRead);
  }

  /** Returns the cost of its reads, in bytes. */
  private long copy(Files files, ByteWriter out) {
    RecordFile file = RecordFile.open(files, source.logFile(), source.compressed());
    List<Copy> copies = new ArrayList<>();
    long bytesRead = 0;
    int mostBytes = compressor == null ? STEP_BYTES : COMPRESSING_STEP_BYTES;
    while (next < items.length && bytesRead < mostBytes) {
      bytesRead += Math.max(readAdjacent(file, copies), Scan.GAP_BYTES);
    }
    if (compressor != null) {
      copies.sort(Comparator.comparingInt(it -> (int) items[it.item]));
    }
    copies.forEach(it -> place(it, out));
    return bytesRead;
  }

  /** Reads the records that are worth reading in one call, and returns the length of that. */
  private int readAdjacent(RecordFile file, List<Copy> copies) {
    int start = field(next, Run.AT);
    int end = next + 1;
    while (end < items.length
        && field(end, Run.AT) - endOf(end - 1) <= Scan.GAP_BYTES
        && endOf(end) - start <= STEP_BYTES) {
      end++;
    }
    byte[] read = new byte[endOf(end - 1) - start];
    require(file.read(start, read, read.length));
    for (; next < end; next++) {
      int at = field(next, Run.AT) - start;
      int length = field(next, Run.LENGTH);
      require(
          Checksum.isStamped(read, at, length)
              && Records.checksum(read, at) == field(next, Run.CHECKSUM));
      copies.add(new Copy(next, read, at, length));
    }
    return read.length;
  }

  private void place(Copy copy, ByteWriter out) {
    block(copy.item)
        .putInt(Run.itemAt((int) items[copy.item]) + Run.AT, Math.toIntExact(plainBytes));
    plainBytes += copy.length;
    if (compressor == null) {
      out.raw(copy.read, copy.at, copy.length);
    } else {
      compressor.add(copy.read, copy.at, copy.length, out);
    }
  }

  private int endOf(int item) {
    return field(item, Run.AT) + field(item, Run.LENGTH);
  }

  /** Returns how much of the index it read. */
  private long load(Map.Entry<Segment, List<IndexFile.Row>> chosen, Files files) {
    source = chosen.getKey();
    blocks = new ArrayList<>();
    IndexFile index = new IndexFile(files, source);
    int count = 0;
    for (IndexFile.Row row : chosen.getValue()) {
      StoredRun run = index.open(row);
      int runBlocks = Math.ceilDiv(run.summary().count(), Run.BLOCK_ITEMS);
      List<byte[]> copies = IntStream.range(0, runBlocks).mapToObj(run.blocks()).toList();
      runs.add(new IndexFile.Content(row.lane(), run.node(), copies));
      copies.forEach(block -> blocks.add(ByteBuffer.wrap(block)));
      count += run.summary().count();
    }
    items = new long[count];
    next = 0;
    for (int i = 0, filled = 0; i < blocks.size(); i++) {
      ByteBuffer block = blocks.get(i);
      for (int item = 0; item < block.limit() / Run.ITEM_BYTES; item++) {
        long at = block.getInt(Run.itemAt(item) + Run.AT);
        items[filled++] = at << Integer.SIZE | (i * Run.BLOCK_ITEMS + item);
      }
    }
    Arrays.sort(items);
    return (long) items.length * Run.ITEM_BYTES;
  }

  private ByteBuffer block(int item) {
    return blocks.get((int) items[item] / Run.BLOCK_ITEMS);
  }

  private int field(int item, int place) {
    return block(item).getInt(Run.itemAt((int) items[item]) + place);
  }

  private void require(boolean intact) {
    if (!intact) {
      throw new UnreadableException(source.number(), source.logFile());
    }
  }

  /** The new segment, and its index file. */
  record Result(Segment segment, List<byte[]> index) {}

  Result finish() {
    List<byte[]> index = IndexFile.encode(number, runs);
    CRC32C checksum = new CRC32C();
    index.forEach(checksum::update);
    long indexBytes = index.stream().mapToLong(chunk -> chunk.length).sum();
    Segment segment =
        new Segment(
            number,
            span,
            true,
            logBytes,
            (int) logChecksum.getValue(),
            indexBytes,
            (int) checksum.getValue(),
            compressor != null);
    return new Result(segment, index);
  }
}
