package dev.braid.broker.lane;

import dev.braid.log.replica.Replica;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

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
    return isCached(lane.index().runOf(offset), offset);
  }

  private boolean isCached(Run run, long offset) {
    int item = (int) (offset - run.summary().firstOffset());
    return run.blocks() != null
        && replica.cached(
                run.segment(),
                ByteBuffer.wrap(run.blocks().get(item / Run.BLOCK_ITEMS))
                    .getInt(Run.itemAt(item) + 8))
            != null;
  }

  /** Reads at least one offset, at once. */
  public Pages fromMemory(Lane lane, PageRequest request) {
    long from = request.from();
    return new Scan(lane.index().runOf(from), from, Math.min(request.limit(), from + MEMORY_ITEMS))
        .fromMemory(request, replica);
  }

  /** Calls back with at least one offset, or with nothing if the replica's copy is damaged. */
  public void read(Lane lane, PageRequest request, Consumer<Optional<Pages>> done) {
    long from = request.from();
    Run run = lane.index().runOf(from);
    if (isCached(run, from)) {
      done.accept(Optional.of(fromMemory(lane, request)));
      return;
    }
    long to = Math.min(Math.min(request.limit(), run.endOffset()), from + Stretch.MOST_ITEMS);
    Scan scan = new Scan(run, from, firstCached(run, from, to));
    replica.read(
        files -> scan.fromDisk(request, files),
        pages -> {
          if (pages.isEmpty() && from >= lane.index().start()) {
            replica.reportDamage(scan.segment());
          }
          done.accept(pages);
        });
  }

  /** The stretch that holds an offset, as far as it must be read from disk. */
  public Stretch stretchAt(Lane lane, long offset) {
    Run run = lane.index().runOf(offset);
    Stretch stretch = Stretch.around(run.summary(), offset);
    return stretch.endingAt(firstCached(run, offset, stretch.end()));
  }

  /** What is cached may not have reached the file yet. */
  private long firstCached(Run run, long from, long to) {
    long low = from;
    for (long high = to; low < high; ) {
      long middle = (low + high) >>> 1;
      if (isCached(run, middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Samples the positions of the messages from an offset on. */
  public void sample(Lane lane, long from, Consumer<long[]> done) {
    long end = lane.index().end();
    long step = Math.max(Run.BLOCK_ITEMS, (end - from) / SAMPLE_BLOCKS);
    List<Scan> scans = new ArrayList<>();
    for (long offset = from; offset < end; offset += step) {
      scans.add(new Scan(lane.index().runOf(offset), offset, offset + Run.BLOCK_ITEMS));
    }
    replica.read(
        files -> scans.stream().flatMapToLong(scan -> scan.positions(files)).toArray(), done);
  }
}
