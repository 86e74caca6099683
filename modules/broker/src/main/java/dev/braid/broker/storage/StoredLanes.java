package dev.braid.broker.storage;

import dev.braid.broker.lane.IndexFile;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.Run;
import dev.braid.broker.lane.StoredRun;
import dev.braid.broker.lane.UnreadableException;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.StoredLog;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The lanes of a {@link StoredLog}, with all its entries applied, and what can be read of them. */
public final class StoredLanes {
  /** A lane as of the last entry that the log shows to be committed. */
  public record Committed(long end, boolean sealed) {}

  private final Files files;
  private final List<Segment> segments;
  private final int nextSegment;
  private final Lanes lanes;
  private final Map<Long, Committed> committed;

  public StoredLanes(int id, StoredLog log, Files files) {
    Checkpoint checkpoint = log.checkpoint().orElse(Checkpoint.genesis(List.of()));
    this.files = files;
    this.committed = new HashMap<>();
    this.segments = log.segments();
    this.nextSegment = checkpoint.nextSegment();
    this.lanes = new Lanes(id, checkpoint.state(), checkpoint.format());
    noteCommitted();
    long commitIndex = log.commitIndex();
    log.replay(
        (entry, frame) -> {
          if (entry.kind() == Entry.Kind.DATA) {
            lanes.apply(entry, frame, Lanes.Outcomes.IGNORED);
          }
          if (entry.closes()) {
            var _ = lanes.snapshot(entry.segment(), Format.CURRENT);
          }
          if (entry.index() == commitIndex) {
            noteCommitted();
          }
        });
  }

  private StoredLanes(StoredLanes loaded, Files files) {
    this.files = files;
    this.committed = loaded.committed;
    this.segments = loaded.segments;
    this.nextSegment = loaded.nextSegment;
    this.lanes = loaded.lanes;
  }

  /** For a later task, since a running node's {@link Files} serve only the one that got them. */
  public StoredLanes in(Files others) {
    return new StoredLanes(this, others);
  }

  private void noteCommitted() {
    lanes.all().forEach(it -> committed.put(it.id(), new Committed(it.end(), it.isSealed())));
  }

  public Lanes lanes() {
    return lanes;
  }

  public Committed committed(long lane) {
    return committed.getOrDefault(lane, new Committed(0, false));
  }

  /** Gives a lane's messages between two offsets, in order, and skips those that are unreadable. */
  public void read(long lane, long from, long to, Consumer<Delivery> each) {
    int segment = 0;
    for (long next = from; next < to; ) {
      Optional<StoredRun> found = runAfter(lane, next, segment);
      if (found.isEmpty()) {
        return;
      }
      Run.Summary run = found.get().summary();
      long end = Math.min(to, run.endOffset());
      next = Math.max(next, run.firstOffset());
      while (next < end && files.size(found.get().logFile()) > 0) {
        next = readPage(lane, found.get(), next, end, each);
      }
      next = run.endOffset();
      segment = run.segment();
    }
  }

  /** The page that begins at that offset; or nothing, if it is unreadable. */
  public Optional<Page> page(long lane, long from) {
    return runAfter(lane, from, 0)
        .filter(run -> run.summary().firstOffset() <= from)
        .flatMap(run -> scan(lane, run, from, run.summary().endOffset()))
        .map(Pages::first);
  }

  private Optional<Pages> scan(long lane, StoredRun run, long from, long to) {
    PageRequest request = PageRequest.onePage(lane, Range.ALL, from, to, Long.MIN_VALUE);
    return unlessDamaged(() -> Optional.of(new Scan(run, from, to).fromDisk(request, files)));
  }

  /** Returns the offset that it got to. Near damage it reads one message at a time. */
  private long readPage(long lane, StoredRun run, long from, long to, Consumer<Delivery> each) {
    Optional<Pages> read = scan(lane, run, from, to);
    if (read.isPresent()) {
      read.get().byRange().getFirst().forEach(page -> page.deliveries().forEach(each));
      return read.get().to();
    }
    long end = Math.min(to, from + Run.BLOCK_ITEMS);
    for (long offset = from; offset < end && to - from > 1; ) {
      offset = readPage(lane, run, offset, offset + 1, each);
    }
    return end;
  }

  /**
   * The first run that can be found which ends after an offset. One damaged index hides all that it
   * links to, so the segments' own tables are searched too.
   */
  private Optional<StoredRun> runAfter(long lane, long offset, int fromSegment) {
    Predicate<Run.Summary> isAfter = run -> run.endOffset() > offset;
    return followLinks(lane, isAfter)
        .or(
            () ->
                segments.stream()
                    .filter(it -> it.end() > fromSegment)
                    .map(it -> unlessDamaged(() -> new IndexFile(files, it).first(lane, isAfter)))
                    .flatMap(Optional::stream)
                    .findFirst())
        .or(() -> followLinks(lane, isAfter.and(run -> run.segment() >= nextSegment)));
  }

  private Optional<StoredRun> followLinks(long lane, Predicate<Run.Summary> test) {
    return unlessDamaged(
        () ->
            lanes
                .find(lane)
                .flatMap(it -> it.index().search(test, segments))
                .map(search -> search.apply(files)));
  }

  private static <T> Optional<T> unlessDamaged(Supplier<Optional<T>> read) {
    try {
      return read.get();
    } catch (UnreadableException damaged) {
      return Optional.empty();
    }
  }
}
