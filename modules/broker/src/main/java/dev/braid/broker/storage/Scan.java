package dev.braid.broker.storage;

import dev.braid.broker.lane.Run;
import dev.braid.broker.lane.StoredRun;
import dev.braid.broker.lane.UnreadableException;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Files;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One pass over part of one run, for any number of ranges. It looks at the index once, and touches
 * only the records in those ranges. It holds nothing that changes, and may run off the loop. It
 * throws {@link UnreadableException} if anything that it reads is damaged.
 */
public final class Scan {
  /** Records this close together are read in one call: the gap costs less than another would. */
  static final int GAP_BYTES = 8 << 10;

  private static final int SPAN_BYTES = 2 * PageRequest.PAGE_BYTES;

  private record Item(
      PageBuilder.Draft draft, long offset, int at, int length, long millis, int checksum) {}

  private final StoredRun stored;
  private final Run.Summary run;
  private final int from;
  private final int to;
  private final List<Item> items = new ArrayList<>();
  private final List<PageBuilder> builders = new ArrayList<>();

  public Scan(StoredRun stored, long fromOffset, long toOffset) {
    this.stored = stored;
    run = stored.summary();
    from = (int) (fromOffset - run.firstOffset());
    to = (int) (Math.min(toOffset, run.endOffset()) - run.firstOffset());
  }

  Scan(Run recent, long fromOffset, long toOffset) {
    this(StoredRun.of(recent, fromOffset, toOffset), fromOffset, toOffset);
  }

  /** Of records that are all in the replica's cache. */
  Pages fromMemory(PageRequest request, Replica replica) {
    long end = select(request);
    for (Item item : items) {
      Entry entry = replica.cached(run.segment(), item.at);
      item.draft.write(item.offset, item.millis, entry.frame(), item.at - entry.at(), item.length);
    }
    return finish(request, end);
  }

  public Pages fromDisk(PageRequest request, Files files) {
    long end = select(request);
    String file = stored.logFile();
    RecordFile records = RecordFile.open(files, file, stored.compressed());
    byte[] span = new byte[0];
    for (int first = 0, next; first < items.size(); first = next) {
      next = endOfSpan(first);
      int start = items.get(first).at;
      int length = items.get(next - 1).at + items.get(next - 1).length - start;
      if (span.length < length) {
        span = new byte[Math.max(length, Math.min(2 * length, SPAN_BYTES))];
      }
      if (!records.read(start, span, length)) {
        throw new UnreadableException(run.segment(), file);
      }
      for (Item item : items.subList(first, next)) {
        // An intact record is not enough: it may be another one, written in the wrong place.
        if (!Checksum.isStamped(span, item.at - start, item.length)
            || Records.checksum(span, item.at - start) != item.checksum) {
          throw new UnreadableException(run.segment(), file);
        }
        item.draft.write(item.offset, item.millis, span, item.at - start, item.length);
      }
    }
    return finish(request, end);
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
    return new Pages(end, items.size(), pages);
  }

  /** The positions of its first block. */
  LongStream positions() {
    ByteBuffer block = block(from / Run.BLOCK_ITEMS);
    int end = Math.min(to, (from / Run.BLOCK_ITEMS + 1) * Run.BLOCK_ITEMS);
    return IntStream.range(from, end).mapToLong(item -> block.getLong(Run.itemAt(item)));
  }

  RangeCount.Tally count(Range range) {
    ByteBuffer block = null;
    int messages = 0;
    for (int item = from; item < to; item++) {
      if (block == null || item % Run.BLOCK_ITEMS == 0) {
        block = block(item / Run.BLOCK_ITEMS);
      }
      messages += range.contains(block.getLong(Run.itemAt(item))) ? 1 : 0;
    }
    return new RangeCount.Tally(run.firstOffset() + from, run.firstOffset() + to, messages);
  }

  /** The offset of its first message that is no older than a time. */
  long firstSince(long millis) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      ByteBuffer block = block(middle / Run.BLOCK_ITEMS);
      if (run.millisOf(block.getInt(Run.itemAt(middle) + Run.MILLIS)) < millis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return run.firstOffset() + low;
  }

  /** Picks the items, and returns the offset that it got to. */
  private long select(PageRequest request) {
    request.ranges().forEach(_ -> builders.add(new PageBuilder(request.from())));
    ByteBuffer block = null;
    int item = from;
    for (int bytes = 0; item < to && bytes < request.bytes(); item++) {
      if (block == null || item % Run.BLOCK_ITEMS == 0) {
        block = block(item / Run.BLOCK_ITEMS);
      }
      int at = Run.itemAt(item);
      int range = indexOf(request.ranges(), block.getLong(at));
      long millis = run.millisOf(block.getInt(at + Run.MILLIS));
      if (range >= 0 && millis >= request.sinceMillis()) {
        long offset = run.firstOffset() + item;
        int length = block.getInt(at + Run.LENGTH);
        PageBuilder.Draft draft = builders.get(range).reserve(offset, millis, length);
        items.add(
            new Item(
                draft,
                offset,
                block.getInt(at + Run.AT),
                length,
                millis,
                block.getInt(at + Run.CHECKSUM)));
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

  private ByteBuffer block(int number) {
    return ByteBuffer.wrap(stored.blocks().apply(number));
  }
}
