package dev.braid.broker.lane;

import static java.util.Objects.requireNonNull;

import dev.braid.log.Counters;
import dev.braid.log.DiskBudget;
import dev.braid.log.DiskSpace;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Takes trimmed and deleted messages off one replica's disk. Each replica does so by itself, from
 * what it has applied, and so from committed facts.
 *
 * <ul>
 *   <li>A segment with no retained run is deleted.
 *   <li>One with some is rewritten, if the rest have not followed within a grace period.
 *   <li>Small neighbours are merged, so that the number of segments follows the bytes retained.
 *   <li>Older segments are divided by topic, so that a delete never has much to rewrite.
 * </ul>
 */
public final class Compactor {
  private static final long REVIEW_NANOS = 500 * Clock.MILLISECOND;

  /** A follower that is a little behind may still need a segment's entries. */
  private static final long DELETE_GRACE_NANOS = 5 * Clock.SECOND;

  /**
   * The grace before a rewrite is the time that a log of this speed takes to fill a segment. A
   * topic's runs expire over that time, so only a slower log rewrites a segment of one topic.
   */
  private static final long SLOW_LOG_BYTES_PER_SECOND = 1 << 20;

  private static final long MAX_GRACE_NANOS = 60 * Clock.SECOND;

  /** Merges take aligned blocks of 4, 16, 64 and more segment numbers. */
  private static final int MERGE_RADIX = 4;

  /** A merged segment is rewritten as each of its runs expires, so it is kept small. */
  private static final int MERGED_SIZE_DIVISOR = 8;

  /**
   * How many segments' worth of bytes may be left with their topics mixed. By default that is 3
   * GiB, which takes two minutes to rewrite. Messages that expire within it are written only once.
   */
  private static final int MIXED_SEGMENTS = 48;

  /** Rewrites share one save of the checkpoint, until they have copied this many times its size. */
  private static final int COPIED_BYTES_PER_SAVED = 4;

  /** A finished rewrite, whose results the archive does not list yet. */
  private record Rewritten(List<Segment> sources, List<Segment> results) {}

  /** What is known of one segment's runs. */
  private static final class Usage {
    final long seenAt;
    boolean stale = true;
    long retainedBytes;
    long garbageBytes;
    long garbageSince;

    /** Whether a rewrite would divide it by topic. */
    boolean mixed;

    /** Whether it is a source of the current batch. */
    boolean rewritten;

    Usage(long seenAt) {
      this.seenAt = seenAt;
    }
  }

  private final Replica replica;
  private final Archive archive;
  private final Lanes lanes;
  private final DiskBudget budget;
  private final Loop loop;
  private final LogSettings settings;
  private final Counters counters;
  private final long graceNanos;
  private final TopicGroups topicGroups;
  private final Map<Segment, Usage> usages = new LinkedHashMap<>();
  private final ArrayDeque<Segment> toExamine = new ArrayDeque<>();

  /** These are examined again at the next review, so that they do not hold up the rest. */
  private final List<Segment> unreadable = new ArrayList<>();

  private List<Segment> segments = List.of();
  private RetainedRuns ofPeer = RetainedRuns.UNKNOWN;
  private long reviewAt;
  private long compactAt;
  private boolean examining;

  private boolean compacting;

  /** The rewrites since the last save of the checkpoint, and the disk space that they reserved. */
  private final List<Rewritten> batch = new ArrayList<>();

  private final List<Archive.Replacement> replacements = new ArrayList<>();
  private long batchBytes;

  @SuppressWarnings("NullAway.Init") // Set by every tick, before any use.
  private DiskSpace space;

  public Compactor(
      Replica replica,
      Lanes lanes,
      DiskBudget budget,
      Loop loop,
      LogSettings settings,
      Counters counters) {
    this.replica = replica;
    this.archive = replica.archive();
    this.lanes = lanes;
    this.budget = budget;
    this.loop = loop;
    this.settings = settings;
    this.counters = counters;
    this.topicGroups = new TopicGroups(lanes, settings.segmentBytes() / MERGED_SIZE_DIVISOR);
    this.graceNanos =
        Math.min(
            MAX_GRACE_NANOS, settings.segmentBytes() * Clock.SECOND / SLOW_LOG_BYTES_PER_SECOND);
  }

  public void tick(DiskSpace space) {
    this.space = space;
    if (loop.nanos() < reviewAt) {
      return;
    }
    reviewAt = loop.nanos() + REVIEW_NANOS;
    refresh();
    lanes
        .freed()
        .drain((from, end) -> Segment.overlapping(segments, from, end).forEach(this::markStale));
    toExamine.addAll(unreadable);
    unreadable.clear();
    examineNext();
    deleteEmpty();
    compactNext();
  }

  /**
   * Also drops what a peer's later checkpoint has dropped. One checkpoint is processed at a time.
   */
  public void anticipate(int log, Checkpoint later) {
    if (later.nextSegment() > ofPeer.nextSegment() && toExamine.isEmpty()) {
      ofPeer = RetainedRuns.of(new Lanes(log, later.state()), later.nextSegment());
      segments.forEach(this::markStale);
    }
  }

  /** Follows the archive, which also changes as segments close and as they are repaired. */
  private void refresh() {
    List<Segment> written =
        Segment.overlapping(archive.latest().segments(), 0, archive.durable().nextSegment());
    if (written.equals(segments)) {
      return;
    }
    segments = written;
    usages.keySet().retainAll(new HashSet<>(segments));
    for (Segment segment : segments) {
      if (usages.putIfAbsent(segment, new Usage(loop.nanos())) == null) {
        toExamine.add(segment);
      }
    }
  }

  private void markStale(Segment segment) {
    Usage usage = requireNonNull(usages.get(segment));
    if (!usage.stale) {
      usage.stale = true;
      toExamine.add(segment);
    }
  }

  private void examineNext() {
    if (examining || toExamine.isEmpty() || archive.isStopped()) {
      return;
    }
    examining = true;
    Segment segment = toExamine.remove();
    SegmentReads.run(
        replica,
        files -> new IndexFile(files, segment).rows(),
        rows -> {
          examining = false;
          Usage usage = usages.get(segment);
          if (usage != null && rows.isEmpty()) {
            onUnreadable(segment, usage);
          } else if (usage != null) {
            measure(usage, rows.get());
          }
          examineNext();
        });
  }

  /**
   * An unreadable segment may never be repaired, but is known to be empty once every lane is
   * trimmed past it.
   */
  private void onUnreadable(Segment segment, Usage usage) {
    if (lanes.all().stream().anyMatch(lane -> lane.index().retains(segment.end() - 1))) {
      unreadable.add(segment);
    } else {
      measure(usage, List.of());
    }
  }

  private void measure(Usage usage, List<IndexFile.Row> rows) {
    usage.stale = false;
    usage.garbageSince = usage.garbageBytes == 0 ? loop.nanos() : usage.garbageSince;
    List<IndexFile.Row> retained = rows.stream().filter(this::isRetained).toList();
    usage.mixed = topicGroups.of(retained).size() > 1;
    usage.retainedBytes = retained.stream().mapToLong(IndexFile.Row::recordBytes).sum();
    usage.garbageBytes =
        rows.stream().mapToLong(IndexFile.Row::recordBytes).sum() - usage.retainedBytes;
  }

  private boolean isRetained(IndexFile.Row row) {
    Lane lane = lanes.get(row.lane());
    return lane != null
        && lane.index().retains(row.segment())
        && !ofPeer.hasDropped(row.lane(), row.segment());
  }

  private boolean hasPassed(long nanos, long since) {
    return space.isFull() || loop.nanos() - since >= nanos;
  }

  private void deleteEmpty() {
    long grace = Math.min(DELETE_GRACE_NANOS, graceNanos);
    List<Segment> empty =
        usages.entrySet().stream()
            .filter(it -> !it.getValue().stale && it.getValue().retainedBytes == 0)
            .filter(it -> hasPassed(grace, it.getValue().seenAt))
            .map(Map.Entry::getKey)
            .toList();
    if (!empty.isEmpty() && archive.replace(empty, List.of())) {
      counters.hit("log.segments_deleted");
      refresh();
    }
  }

  private void compactNext() {
    if (compacting || archive.isStopped() || loop.nanos() < compactAt) {
      return;
    }
    Optional<Compaction.Plan> plan =
        planRewrite()
            .or(() -> batch.isEmpty() ? planMerge() : Optional.empty())
            .or(this::planDivision);
    if (plan.isPresent()) {
      begin(plan.get());
    } else if (!batch.isEmpty()) {
      saveBatch();
      compactNext();
    }
  }

  private void begin(Compaction.Plan plan) {
    long bytes = 0;
    for (Segment source : plan.sources()) {
      Usage usage = requireNonNull(usages.get(source));
      usage.rewritten = true;
      bytes += usage.retainedBytes;
    }
    compacting = true;
    batchBytes += bytes;
    replacements.add(archive.beginReplacement(bytes));
    // A quarter of the copy rate, since every replica on the disk may be compacting at once.
    long bytesPerSecond = settings.copyBytesPerSecond() / 4;
    new Compaction(replica, loop, bytesPerSecond, plan, results -> onCompacted(plan, results))
        .start(this::isRetained, topicGroups);
  }

  private void onCompacted(Compaction.Plan plan, Optional<List<Segment>> results) {
    compacting = false;
    results.ifPresentOrElse(
        it -> batch.add(new Rewritten(plan.sources(), it)), () -> retryLater(plan.sources()));
    if (results.isEmpty()
        || space.isFull()
        || batchBytes >= COPIED_BYTES_PER_SAVED * archive.latest().approximateBytes()) {
      saveBatch();
    }
    compactNext();
  }

  /** The new files are durable before the checkpoint names them, and the old ones go after that. */
  private void saveBatch() {
    List<Segment> sources = new ArrayList<>();
    List<Segment> results = new ArrayList<>();
    for (Rewritten rewritten : batch) {
      if (rewritten.sources.stream().allMatch(archive::holds)) {
        sources.addAll(rewritten.sources);
        results.addAll(rewritten.results);
        counters.hit(
            rewritten.sources.size() > 1 ? "log.segments_merged" : "log.segment_rewritten");
      } else {
        archive.discard(rewritten.results);
        retryLater(rewritten.sources);
      }
    }
    if (!sources.isEmpty() && !archive.replace(sources, results)) {
      retryLater(sources);
    }
    replacements.forEach(Archive.Replacement::end);
    replacements.clear();
    batch.clear();
    batchBytes = 0;
    refresh();
  }

  /** Moves segments to the back of the queue, so that they do not block the rest. */
  private void retryLater(List<Segment> sources) {
    compactAt = loop.nanos() + REVIEW_NANOS;
    sources.forEach(usages::remove);
    segments = List.of();
  }

  /** Of the segments that are due, the one that frees most for each byte copied. */
  private Optional<Compaction.Plan> planRewrite() {
    long available = budget.scratchBytes();
    return usages.entrySet().stream()
        .filter(it -> isDue(it.getValue()) && it.getValue().retainedBytes <= available)
        .max(
            Comparator.comparingDouble(
                it -> (double) it.getValue().garbageBytes / it.getValue().retainedBytes))
        .map(it -> planFor(it.getKey()));
  }

  /** The oldest mixed segment, if there are too many. */
  private Optional<Compaction.Plan> planDivision() {
    var mixed =
        usages.entrySet().stream()
            .filter(it -> it.getValue().mixed && !it.getValue().stale && !it.getValue().rewritten)
            .toList();
    long mixedBytes = mixed.stream().mapToLong(it -> it.getValue().retainedBytes).sum();
    if (mixedBytes <= (long) MIXED_SEGMENTS * settings.segmentBytes()) {
      return Optional.empty();
    }
    long available = Math.min(budget.scratchBytes(), space.availableBytes());
    return mixed.stream()
        .map(Map.Entry::getKey)
        .findFirst()
        .filter(it -> it.bytes() <= available)
        .map(Compactor::planFor);
  }

  private static Compaction.Plan planFor(Segment segment) {
    return new Compaction.Plan(segment.number(), segment.span(), List.of(segment));
  }

  private boolean isDue(Usage usage) {
    return !usage.stale
        && !usage.rewritten
        && usage.garbageBytes > 0
        && usage.retainedBytes > 0
        && hasPassed(graceNanos, usage.garbageSince);
  }

  private Optional<Compaction.Plan> planMerge() {
    long most = settings.segmentBytes() / MERGED_SIZE_DIVISOR;
    for (int i = 0; i + 1 < segments.size() && !space.isFull(); i++) {
      Segment first = segments.get(i);
      Segment second = segments.get(i + 1);
      if (first.isSiblingOf(second) || first.bytes() + second.bytes() > most) {
        continue;
      }
      int span = MERGE_RADIX;
      while (first.number() / span != second.number() / span) {
        span *= MERGE_RADIX;
      }
      int number = first.number() - first.number() % span;
      List<Segment> block = Segment.overlapping(segments, number, number + span);
      if (number + span <= archive.durable().nextSegment()
          && Segment.bytesOf(block) <= Math.min(most, space.availableBytes())
          && block.stream()
              .map(usages::get)
              .allMatch(it -> loop.nanos() - it.seenAt > graceNanos)) {
        return Optional.of(new Compaction.Plan(number, span, block));
      }
    }
    return Optional.empty();
  }
}
