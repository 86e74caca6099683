package dev.braid.broker.lane;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.Segment;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where each of a lane's messages is: a run for each segment that it has any in.
 *
 * <p>Closed runs form a Fenwick tree whose nodes are in the segments' index files. The nth run
 * takes as its children as many of the latest roots as n has trailing zero bits. So of n runs, the
 * heap and the checkpoint hold at most log n roots, and a search reads at most log n nodes. Links
 * point only to older runs, so trimming the oldest breaks no path to the rest.
 */
public final class LaneIndex {
  /** Taken when a segment closes, so every run is closed. */
  record Image(
      long end,
      long totalBytes,
      long closedRuns,
      List<Run.Summary> roots,
      Optional<Run.Summary> oldest) {
    static final Image EMPTY = new Image(0, 0, 0, List.of(), Optional.empty());
  }

  /** {@link #sample} looks at so many items each time that its distance grows by a factor of e. */
  private static final int SAMPLE_ITEMS = 256;

  private final long lane;

  /** Oldest first. */
  private final List<Run.Summary> roots;

  /** The runs whose index is in memory: the open one, and those that closed last. */
  private final List<Run> recent = new ArrayList<>(2);

  /** The last of those, until it closes; or null. */
  private Run open;

  /** Of the closed runs that retention has left; or null. */
  private Run.Summary oldest;

  private long closedRuns;
  private long start;
  private long end;
  private long totalBytes;

  LaneIndex(long lane, Image image) {
    this.lane = lane;
    roots = new ArrayList<>(image.roots);
    oldest = image.oldest.orElse(null);
    closedRuns = image.closedRuns;
    end = image.end;
    start = oldest == null ? end : oldest.firstOffset();
    totalBytes = image.totalBytes;
  }

  Image image() {
    return new Image(end, totalBytes, closedRuns, List.copyOf(roots), oldestClosed());
  }

  /** The first offset that retention has left. */
  public long start() {
    return start;
  }

  /** The offset of the next message. */
  public long end() {
    return end;
  }

  /** The size of the records that it holds. */
  public long bytes() {
    return bytesFrom(0);
  }

  /** The part of that which is in closed runs. */
  public long closedBytes() {
    return oldest == null
        ? 0
        : roots.getLast().bytesBefore() + roots.getLast().bytes() - oldest.bytesBefore();
  }

  /** At least this much of that is in a segment or later ones. It is exact up to the oldest. */
  public long bytesFrom(int segment) {
    Predicate<Run.Summary> isLater = run -> run.segment() >= segment;
    return firstOnHeap(isLater).map(run -> totalBytes - run.bytesBefore()).orElse(0L);
  }

  Optional<Run.Summary> firstOnHeap(Predicate<Run.Summary> test) {
    return oldestClosed()
        .filter(test)
        .or(() -> first(roots, test))
        .or(() -> openRun().filter(test));
  }

  public Optional<Run.Summary> oldestClosed() {
    return Optional.ofNullable(oldest);
  }

  public Optional<Run.Summary> newestClosed() {
    return roots.isEmpty() ? Optional.empty() : Optional.of(roots.getLast());
  }

  /** The roots, as they were before it had runs in this segment or later ones, which are recent. */
  public List<Run.Summary> rootsBelow(int segment) {
    List<Run.Summary> earlier = new ArrayList<>(roots);
    while (!earlier.isEmpty() && earlier.getLast().segment() >= segment) {
      Run.Summary last = earlier.removeLast();
      if (last.firstOffset() >= start) {
        earlier.addAll(recentRun(last.firstOffset()).children());
      }
    }
    return earlier;
  }

  /** The offset that follows its closed runs. */
  public long closedEnd() {
    return roots.isEmpty() ? start : roots.getLast().endOffset();
  }

  /** Its run in the segment that is being written. */
  public Optional<Run.Summary> openRun() {
    return open == null ? Optional.empty() : Optional.of(open.summary());
  }

  /** Whether it still holds the run that it had in a closed segment. */
  public boolean retains(int segment) {
    return oldest != null && oldest.segment() <= segment;
  }

  void add(int segment, long position, int at, int length, LogClock clock, int checksum) {
    if (open == null) {
      open = new Run(segment, end, totalBytes, clock);
      recent.add(open);
    }
    open.add(position, at, length, clock, checksum);
    end++;
    totalBytes += length;
  }

  /** Closes the open run, if there is one, and returns what its index file must hold of it. */
  Optional<IndexFile.Content> close() {
    if (open == null) {
      return Optional.empty();
    }
    int adopted = Math.min(Long.numberOfTrailingZeros(++closedRuns), roots.size());
    List<Run.Summary> children = roots.subList(roots.size() - adopted, roots.size());
    IndexFile.Content content = open.close(lane, List.copyOf(children));
    open = null;
    children.clear();
    roots.add(content.node().run());
    oldest = oldest == null ? roots.getLast() : oldest;
    return Optional.of(content);
  }

  /** The run just closed stays in memory until the next has, since the live tail still reads it. */
  void onArchived(int segment) {
    recent.removeIf(run -> run.segment() < segment);
  }

  /**
   * Drops the closed runs below an offset. It does nothing, and returns false, unless {@code next}
   * is the closed run that follows them or there is none.
   */
  boolean trim(long offset, Optional<Run.Summary> next, FreedSegments freed) {
    boolean valid =
        next.isPresent()
            ? next.get().firstOffset() == offset && offset < closedEnd()
            : offset == closedEnd();
    if (offset <= start || !valid) {
      return false;
    }
    int lastFreed =
        offset == oldest.endOffset() ? oldest.segment() : next.orElse(roots.getLast()).segment();
    freed.add(oldest.segment(), lastFreed + 1);
    roots.removeIf(run -> run.endOffset() <= offset);
    oldest = next.orElse(null);
    start = offset;
    return true;
  }

  /** The run that holds an offset; or null, if its index is only on disk. */
  public Run recentRun(long offset) {
    check(start <= offset && offset < end, "the offset is in the lane", offset, end);
    for (int i = recent.size() - 1; i >= 0; i--) {
      if (recent.get(i).firstOffset() <= offset) {
        return recent.get(i);
      }
    }
    return null;
  }

  /** The first offset whose index is in memory. */
  public long recentStart() {
    return recent.isEmpty() ? end : Math.max(start, recent.getFirst().firstOffset());
  }

  /**
   * About how many messages a range has from a recent offset on. It looks most closely at the
   * first, where a backlog is, and at about 3,000 items of ten million.
   */
  public long sample(Range range, long from) {
    long messages = 0;
    for (long at = from, step; at < end; at += step) {
      step = Math.min(end - at, 1 + (at - from) / SAMPLE_ITEMS);
      messages += range.contains(recentRun(at).position(at)) ? step : 0;
    }
    return messages;
  }

  /** The run that holds an offset, if that is known without a read. */
  public Optional<Run.Summary> knownRun(long offset) {
    return Optional.ofNullable(recentRun(offset))
        .map(Run::summary)
        .or(() -> firstOnHeap(run -> run.contains(offset)));
  }

  /**
   * Prepares a search, to be run off the loop, for the first run that passes a test. Every later
   * run must pass it too. Empty if none does.
   */
  public Optional<Function<Files, StoredRun>> search(
      Predicate<Run.Summary> test, List<Segment> segments) {
    long from = start;
    Predicate<Run.Summary> passes = run -> run.endOffset() > from && test.test(run);
    Run.Summary candidate = firstOnHeap(passes).orElse(null);
    // The index files of recent runs may not have been written yet.
    for (Run run; candidate != null && (run = recentRun(candidate.firstOffset())) != null; ) {
      if (run.isClosed()
          && Segment.find(segments, run.segment()).filter(Segment::compacted).isPresent()) {
        break;
      }
      candidate = run.isClosed() ? first(run.children(), passes).orElse(null) : null;
      if (candidate == null) {
        StoredRun found = StoredRun.of(run, run.firstOffset(), Long.MAX_VALUE);
        return Optional.of(_ -> found);
      }
    }
    long id = lane;
    return Optional.ofNullable(candidate)
        .map(root -> files -> descend(id, root, passes, segments, files));
  }

  private static StoredRun descend(
      long lane,
      Run.Summary root,
      Predicate<Run.Summary> passes,
      List<Segment> segments,
      Files files) {
    for (Run.Summary at = root; ; ) {
      int number = at.segment();
      Segment segment =
          Segment.find(segments, number)
              .orElseThrow(() -> new UnreadableException(number, Segment.indexFile(number)));
      StoredRun run = new IndexFile(files, segment).find(lane, number);
      Optional<Run.Summary> child = first(run.node().children(), passes);
      if (child.isEmpty()) {
        return run;
      }
      at = child.get();
    }
  }

  private static Optional<Run.Summary> first(List<Run.Summary> runs, Predicate<Run.Summary> test) {
    return runs.stream().filter(test).findFirst();
  }

  /**
   * An offset before which every message is older than this. It ignores which closed runs are still
   * in memory, so every replica agrees.
   */
  public long offsetBefore(long millis) {
    return Stream.of(oldestClosed().stream(), roots.stream(), openRun().stream())
        .flatMap(Function.identity())
        .filter(run -> run.firstMillis() < millis)
        .mapToLong(run -> run.lastMillis() < millis ? run.endOffset() : run.firstOffset())
        .reduce(start, Math::max);
  }

  /** An uptime by which the message at an offset had been stored. */
  public long storedByUptimeMillis(long offset) {
    return firstOnHeap(run -> run.endOffset() > offset).orElseThrow().lastUptimeMillis();
  }

  /** About when the message at an offset was stored. It is exact for a recent one. */
  public long millisAt(long offset) {
    Run run = recentRun(offset);
    if (run != null) {
      return run.summary().millisOf(run.field(offset, Run.MILLIS));
    }
    Run.Summary before = oldest;
    for (Run.Summary root : roots) {
      if (before.contains(offset)) {
        break;
      } else if (offset < root.firstOffset()) {
        long gap = root.firstOffset() - before.endOffset();
        double share = (double) (offset - before.endOffset()) / gap;
        return before.lastMillis() + (long) (share * (root.firstMillis() - before.lastMillis()));
      }
      before = root;
    }
    return before.millisAt(offset);
  }
}
