package dev.braid.broker.lane;

import dev.braid.log.disk.Files;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Segment;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One pass over a stretch of one run. It looks at the index, and touches only the records in its
 * range; so many slices of one backlog read each record once between them. It holds nothing that
 * changes, and may run off the loop.
 */
final class Scan {
  /** Twice this is under half a heap region, past which the collector treats an array apart. */
  private static final int PAGE_BYTES = 224 << 10;

  /** Records this close together are read in one call. */
  private static final int GAP_BYTES = 2 << 10;

  private static final int SPAN_BYTES = 1 << 20;

  private record Item(long offset, int at, int length, long millis, int checksum) {}

  private final Run.Summary run;
  private final List<byte[]> blocks;
  private final int from;
  private final int to;
  private final List<Item> items = new ArrayList<>();
  private int itemBytes;

  Scan(Run source, long fromOffset, long toOffset) {
    run = source.summary();
    from = (int) (fromOffset - run.firstOffset());
    to = (int) (Math.min(toOffset, run.endOffset()) - run.firstOffset());
    blocks =
        source.blocks() == null
            ? null
            : List.copyOf(
                source.blocks().subList(from / Run.BLOCK_ITEMS, (to - 1) / Run.BLOCK_ITEMS + 1));
  }

  int segment() {
    return run.segment();
  }

  /** Of a stretch whose records are all in the replica's cache. */
  Page fromMemory(PageRequest request, Replica replica) {
    long end = select(request, null);
    ByteWriter out = new ByteWriter(itemBytes);
    for (Item item : items) {
      Entry entry = replica.cached(run.segment(), item.at);
      head(out, request, item).raw(entry.frame(), item.at - entry.at(), item.length);
    }
    return new Page(request.lane(), request.from(), end, out.finish());
  }

  /** Empty if anything that it read was damaged. */
  Optional<Page> fromDisk(PageRequest request, Files files) {
    long end = select(request, files);
    ByteWriter out = new ByteWriter(itemBytes);
    String file = Segment.logFile(run.segment());
    byte[] span = new byte[0];
    for (int first = 0, next; first < items.size(); first = next) {
      int start = items.get(first).at;
      int stop = start + items.get(first).length;
      for (next = first + 1;
          next < items.size()
              && items.get(next).at - stop <= GAP_BYTES
              && stop - start < SPAN_BYTES;
          next++) {
        stop = items.get(next).at + items.get(next).length;
      }
      span = span.length < stop - start ? new byte[stop - start] : span;
      if (!files.read(file, start, span, 0, stop - start)) {
        return Optional.empty();
      }
      for (Item item : items.subList(first, next)) {
        // An intact record is not enough: it may be another one, written in the wrong place.
        if (!Checksum.isStamped(span, item.at - start, item.length)
            || Records.checksum(span, item.at - start) != item.checksum) {
          return Optional.empty();
        }
        head(out, request, item).raw(span, item.at - start, item.length);
      }
    }
    return end < 0
        ? Optional.empty()
        : Optional.of(new Page(request.lane(), request.from(), end, out.finish()));
  }

  /** The positions of the stretch's first block; none if it cannot be read. */
  LongStream positions(Files files) {
    ByteBuffer block = block(from / Run.BLOCK_ITEMS, files);
    int end = Math.min(to, (from / Run.BLOCK_ITEMS + 1) * Run.BLOCK_ITEMS);
    return block == null
        ? LongStream.empty()
        : IntStream.range(from, end).mapToLong(item -> block.getLong(Run.itemAt(item)));
  }

  private static ByteWriter head(ByteWriter out, PageRequest request, Item item) {
    return out.varint(item.offset - request.from()).varint(item.millis).varint(item.length);
  }

  /**
   * Picks a page's worth of items, and returns the offset that it got to; or -1 if the index is
   * damaged.
   */
  private long select(PageRequest request, Files files) {
    ByteBuffer block = null;
    int item = from;
    for (; item < to && itemBytes < PAGE_BYTES; item++) {
      if (block == null || item % Run.BLOCK_ITEMS == 0) {
        block = block(item / Run.BLOCK_ITEMS, files);
        if (block == null) {
          return -1;
        }
      }
      int at = Run.itemAt(item);
      long position = block.getLong(at);
      if (request.range().contains(position)
          && run.firstMillis() + block.getInt(at + 16) >= request.sinceMillis()) {
        items.add(
            new Item(
                run.firstOffset() + item,
                block.getInt(at + 8),
                block.getInt(at + 12),
                run.firstMillis() + block.getInt(at + 16),
                block.getInt(at + 20)));
        itemBytes += block.getInt(at + 12) + 12;
      }
    }
    return run.firstOffset() + item;
  }

  private ByteBuffer block(int number, Files files) {
    if (blocks != null) {
      return ByteBuffer.wrap(blocks.get(number - from / Run.BLOCK_ITEMS));
    }
    byte[] bytes =
        new byte
            [4
                + Run.ITEM_BYTES
                    * Math.min(Run.BLOCK_ITEMS, run.count() - number * Run.BLOCK_ITEMS)];
    long at = run.indexAt() + (long) number * Run.BLOCK_BYTES;
    boolean read = files.read(Segment.indexFile(run.segment()), at, bytes, 0, bytes.length);
    return read && ByteBuffer.wrap(bytes).getInt(0) == Run.checksum(bytes, run.segment(), at)
        ? ByteBuffer.wrap(bytes)
        : null;
  }
}
