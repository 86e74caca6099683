package dev.braid.broker.lane;

import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads a replica's lanes: the live tail from memory, and the rest from disk, off the loop. */
public final class PageReader {
  /** How many index items one page may look at: few on the loop, and more off it. */
  private static final int MEMORY_ITEMS = 8 * Run.BLOCK_ITEMS;

  private static final int DISK_ITEMS = 64 * Run.BLOCK_ITEMS;
  private static final int SAMPLE_BLOCKS = 16;

  private final Replica replica;

  public PageReader(Replica replica) {
    this.replica = replica;
  }

  /** Whether {@link #read} would answer at once. */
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

  /**
   * Calls back with a page of at least one offset, or with nothing if the replica's copy is
   * damaged.
   */
  public void read(Lane lane, PageRequest request, Consumer<Optional<Page>> done) {
    long from = request.from();
    Run run = lane.index().runOf(from);
    if (isCached(run, from)) {
      done.accept(
          Optional.of(
              new Scan(run, from, Math.min(request.limit(), from + MEMORY_ITEMS))
                  .fromMemory(request, replica)));
      return;
    }
    Scan scan =
        new Scan(
            run,
            from,
            firstCached(
                run,
                from,
                Math.min(Math.min(request.limit(), run.endOffset()), from + DISK_ITEMS)));
    replica.read(
        files -> scan.fromDisk(request, files),
        page -> {
          if (page.isEmpty() && from >= lane.index().start()) {
            replica.reportDamage(scan.segment());
          }
          done.accept(page);
        });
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
