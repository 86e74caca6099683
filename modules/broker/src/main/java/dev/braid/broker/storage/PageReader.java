package dev.braid.broker.storage;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Run;
import dev.braid.broker.lane.StoredRun;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads a replica's lanes: the live tail from memory, and the rest from disk, off the loop. */
public final class PageReader {
  /** How many index items one page may look at on the loop. */
  private static final int MEMORY_ITEMS = 8 * Run.BLOCK_ITEMS;

  private static final int SAMPLE_BLOCKS = 16;

  private final Replica replica;

  public PageReader(Replica replica) {
    this.replica = replica;
  }

  /** Whether {@link #fromMemory} can read from an offset. */
  public boolean isInMemory(Lane lane, long offset) {
    return isCached(lane.index().recentRun(offset), offset);
  }

  private boolean isCached(Run run, long offset) {
    return run != null && replica.cached(run.segment(), run.field(offset, Run.AT)) != null;
  }

  /**
   * Reads at least one offset, at once.
   *
   * @param from where to start looking, if the offsets before it are known to hold nothing wanted
   */
  public Pages fromMemory(Lane lane, PageRequest request, long from) {
    long to = Math.min(request.limit(), from + MEMORY_ITEMS);
    return new Scan(lane.index().recentRun(from), from, to).fromMemory(request, replica);
  }

  /** Reads at least one offset. */
  public void read(Lane lane, PageRequest request, Consumer<ReadResult<Pages>> done) {
    long from = request.from();
    if (request.sinceMillis() == PageRequest.SKIP_ALL) {
      Page empty = new Page(lane.id(), from, request.limit(), new byte[0]);
      done.accept(
          new ReadResult.Found<>(
              new Pages(
                  empty.to(), 0, Collections.nCopies(request.ranges().size(), List.of(empty)))));
    } else if (isInMemory(lane, from)) {
      done.accept(new ReadResult.Found<>(fromMemory(lane, request, from)));
    } else {
      long to = firstCached(lane, from, Math.min(request.limit(), from + Stretch.MOST_ITEMS));
      Function<Files, StoredRun> search = searchFor(lane, from);
      SegmentReads.run(
          replica, files -> new Scan(search.apply(files), from, to).fromDisk(request, files), done);
    }
  }

  private Function<Files, StoredRun> searchFor(Lane lane, long offset) {
    return search(lane, run -> run.endOffset() > offset).orElseThrow();
  }

  private Optional<Function<Files, StoredRun>> search(Lane lane, Predicate<Run.Summary> test) {
    return lane.index().search(test, replica.archive().latest().segments());
  }

  /** Finds the first run that passes a test. One must, and then so must every later one. */
  public void findRun(
      Lane lane, Predicate<Run.Summary> test, Consumer<ReadResult<Run.Summary>> done) {
    SegmentReads.run(replica, search(lane, test).orElseThrow().andThen(StoredRun::summary), done);
  }

  /** Finds the offset of the first message that is no older than a time. */
  public void findTime(Lane lane, long millis, Consumer<ReadResult<Long>> done) {
    Optional<Function<Files, StoredRun>> search = search(lane, run -> run.lastMillis() >= millis);
    Function<StoredRun, Long> scan =
        run -> new Scan(run, run.summary().firstOffset(), Long.MAX_VALUE).firstSince(millis);
    SegmentReads.run(replica, search.orElseThrow().andThen(scan), done);
  }

  /** Counts a range's messages from an offset on, for at least one offset. */
  void count(
      Lane lane, Range range, long from, long limit, Consumer<ReadResult<RangeCount.Tally>> done) {
    long to = Math.min(limit, from + Stretch.MOST_ITEMS);
    SegmentReads.run(
        replica, searchFor(lane, from).andThen(run -> new Scan(run, from, to).count(range)), done);
  }

  /** The stretch of a run that holds an offset, as far as it must be read from disk. */
  Stretch stretchAt(Lane lane, Run.Summary run, long offset) {
    Stretch stretch = Stretch.around(run, offset);
    return stretch.endingAt(firstCached(lane, offset, stretch.end()));
  }

  /** What is cached may not have reached the file yet. It looks no further than one run. */
  private long firstCached(Lane lane, long from, long to) {
    Run run = lane.index().recentRun(from);
    if (run == null) {
      return to;
    }
    long low = from;
    for (long high = Math.min(to, run.summary().endOffset()); low < high; ) {
      long middle = (low + high) >>> 1;
      if (isCached(run, middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Samples the positions of the messages from an offset on, or of the latest if those are few. */
  public void sample(Lane lane, long since, Consumer<long[]> done) {
    long end = lane.index().end();
    long from = Math.max(lane.index().start(), Math.min(since, end - Run.BLOCK_ITEMS));
    long step = Math.max(Run.BLOCK_ITEMS, (end - from) / SAMPLE_BLOCKS);
    List<Function<Files, Scan>> scans = new ArrayList<>();
    for (long offset = from; offset < end; offset += step) {
      long at = offset;
      scans.add(searchFor(lane, at).andThen(run -> new Scan(run, at, at + Run.BLOCK_ITEMS)));
    }
    SegmentReads.run(
        replica,
        files -> scans.stream().flatMapToLong(scan -> scan.apply(files).positions()).toArray(),
        positions -> done.accept(positions.found().orElse(new long[0])));
  }
}
