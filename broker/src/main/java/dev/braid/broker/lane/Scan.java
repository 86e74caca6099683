package dev.braid.broker.lane;

import dev.braid.log.disk.Files;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Segment;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One pass over part of one run, for any number of ranges. It looks at the index once, and touches
 * only the records in those ranges. It holds nothing that changes, and may run off the loop.
 */
final class Scan {
  /** Records this close together are read in one call: the gap costs less than another would. */
  private static final int GAP_BYTES = 8 << 10;

  private static final int SPAN_BYTES = 2 * PageRequest.PAGE_BYTES;

  private record Item(
      PageBuilder.Draft draft, long offset, int at, int length, long millis, int checksum) {}

  private final Run.Summary run;
  private final List<byte[]> blocks;
  private final int from;
  private final int to;
  private final List<Item> items = new ArrayList<>();
  private final List<PageBuilder> builders = new ArrayList<>();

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

  /** Of records that are all in the replica's cache. */
  Pages fromMemory(PageRequest request, Replica replica) {
    long end = select(request, null);
    for (Item item : items) {
      Entry entry = replica.cached(run.segment(), item.at);
      item.draft.write(item.offset, item.millis, entry.frame(), item.at - entry.at(), item.length);
    }
    return finish(request, end);
  }

  /** Empty if anything that it read was damaged. */
  Optional<Pages> fromDisk(PageRequest request, Files files) {
    long end = select(request, files);
    String file = Segment.logFile(run.segment());
    files.expectJumps(file);
    byte[] span = new byte[0];
    for (int first = 0, next; first < items.size(); first = next) {
      next = endOfSpan(first);
      int start = items.get(first).at;
      int length = items.get(next - 1).at + items.get(next - 1).length - start;
      if (span.length < length) {
        span = new byte[Math.max(length, Math.min(2 * length, SPAN_BYTES))];
      }
      if (!files.read(file, start, span, 0, length)) {
        return Optional.empty();
      }
      for (Item item : items.subList(first, next)) {
        // An intact record is not enough: it may be another one, written in the wrong place.
        if (!Checksum.isStamped(span, item.at - start, item.length)
            || Records.checksum(span, item.at - start) != item.checksum) {
          return Optional.empty();
        }
        item.draft.write(item.offset, item.millis, span, item.at - start, item.length);
      }
    }
    return end < 0 ? Optional.empty() : Optional.of(finish(request, end));
  }

  /** The first item after this one that is not worth reading in the same call. */
  private int endOfSpan(int first) {
    int next = first + 1;
    for (; next < items.size(); next++) {
      Item last = items.get(next - 1);
      Item item = items.get(next);
      if (item.at - last.at - last.length > GAP_BYTES
          || item.at + item.length - items.get(first).at > SPAN_BYTES) {
        break;
      }
    }
    return next;
  }

  private Pages finish(PageRequest request, long end) {
    List<List<Page>> pages = new ArrayList<>(builders.size());
    builders.forEach(builder -> pages.add(builder.finish(request.lane(), end)));
    return new Pages(end, pages);
  }

  /** The positions of its first block; none if it cannot be read. */
  LongStream positions(Files files) {
    ByteBuffer block = block(from / Run.BLOCK_ITEMS, files);
    int end = Math.min(to, (from / Run.BLOCK_ITEMS + 1) * Run.BLOCK_ITEMS);
    return block == null
        ? LongStream.empty()
        : IntStream.range(from, end).mapToLong(item -> block.getLong(Run.itemAt(item)));
  }

  /**
   * The offset of its first message that is no older than a time; empty if the index is damaged.
   */
  OptionalLong firstSince(long millis, Files files) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      ByteBuffer block = block(middle / Run.BLOCK_ITEMS, files);
      if (block == null) {
        return OptionalLong.empty();
      } else if (run.firstMillis() + block.getInt(Run.itemAt(middle) + 16) < millis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return OptionalLong.of(run.firstOffset() + low);
  }

  /** Picks the items, and returns the offset that it got to; or -1 if the index is damaged. */
  private long select(PageRequest request, Files files) {
    request.ranges().forEach(_ -> builders.add(new PageBuilder(request.from())));
    ByteBuffer block = null;
    int item = from;
    for (int bytes = 0; item < to && bytes < request.bytes(); item++) {
      if (block == null || item % Run.BLOCK_ITEMS == 0) {
        block = block(item / Run.BLOCK_ITEMS, files);
        if (block == null) {
          return -1;
        }
      }
      int at = Run.itemAt(item);
      int range = indexOf(request.ranges(), block.getLong(at));
      long millis = run.firstMillis() + block.getInt(at + 16);
      if (range >= 0 && millis >= request.sinceMillis()) {
        long offset = run.firstOffset() + item;
        int length = block.getInt(at + 12);
        PageBuilder.Draft draft = builders.get(range).reserve(offset, millis, length);
        items.add(
            new Item(draft, offset, block.getInt(at + 8), length, millis, block.getInt(at + 20)));
        bytes += length + PageBuilder.MOST_HEAD_BYTES;
      }
    }
    return run.firstOffset() + item;
  }

  /** Of the range that holds a position; or -1. */
  private static int indexOf(List<Range> ranges, long position) {
    int low = 0;
    for (int high = ranges.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).end() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ranges.get(low).contains(position) ? low : -1;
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
