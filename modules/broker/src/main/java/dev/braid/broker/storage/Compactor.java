package dev.braid.broker.storage;

import dev.braid.broker.lane.IndexFile;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.storage.Compaction.Compression;
import dev.braid.log.DiskSpace;
import dev.braid.log.LogSettings;
import dev.braid.log.Marks;
import dev.braid.log.Segment;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Archive;
import dev.braid.log.store.RewriteBudget;
import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Takes trimmed and deleted messages off one replica's disk. Each replica does so by itself, from
 * what it or a peer has applied, and so from committed facts.
 *
 * <ul>
 *   <li>A segment with no retained run is deleted.
 *   <li>One with some is rewritten, if the rest have not followed within a grace period.
 *   <li>So is one that is nearly all commands, of which a checkpoint has the effects.
 *   <li>Small neighbours are merged, so that the number of segments follows the bytes retained.
 *   <li>When there is nothing else to do, one whose bytes shrink is rewritten to compress them.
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

  private static final long MOST_GRACE_NANOS = 60 * Clock.SECOND;

  private static final long CHECKPOINT_BYTES_PER_SECOND = 1 << 20;

  /** Merges take aligned blocks of 4, 16, 64 and more segment numbers. */
  private static final int MERGE_RADIX = 4;

  /** A merged segment is rewritten as each of its runs expires, so it is kept small. */
  private static final int MERGED_SIZE_DIVISOR = 8;

  /** A merge holds its whole index on the heap, and every replica of a node may merge at once. */
  private static final long MERGED_INDEX_BYTES = 4 << 20;

  /**
   * Every failover and seal leaves a few refused appends. Up to this fraction of a segment, they
   * are not worth a rewrite, and go with their lanes' messages.
   */
  private static final int REFUSED_DIVISOR = 8;

  /** A segment is nearly all commands if its records are less than this fraction of it. */
  private static final int RECORDS_DIVISOR = 8;

  /** Up to this fraction of a full segment, commands and compression are left to a merge. */
  private static final int SMALL_DIVISOR = 64;

  /** Copies whose sources are yet to be deleted may take this part of the free space. */
  private static final int UNFREED_DIVISOR = 8;

  /** What is known of one segment's runs. */
  private static final class Usage {
    final long seenAt;
    boolean stale = true;
    long retainedBytes;
    long garbageBytes;
    long garbageSince;

    /** All that is no record, if that is worth a rewrite by itself; or 0. */
    long commandBytes;

    /** Whether its bytes have been found not to shrink. */
    boolean leftAlone;

    Usage(long seenAt) {
      this.seenAt = seenAt;
    }
  }

  private final Replica replica;
  private final Archive archive;
  private final Lanes lanes;
  private final RewriteBudget budget;
  private final Loop loop;
  private final LogSettings settings;
  private final Marks marks;
  private final ClusterFormat format;
  private final Audit audit;
  private final long graceNanos;
  private final Map<Segment, Usage> usages = new LinkedHashMap<>();
  private final ArrayDeque<Segment> toExamine = new ArrayDeque<>();

  /** They wait apart, since a refill may have deferred thousands. Each review tries one again. */
  private final SequencedSet<Segment> unreadable = new LinkedHashSet<>();

  private List<Segment> segments = List.of();
  private RetainedRuns ofPeer = RetainedRuns.UNKNOWN;
  private long reviewAt;
  private long auditAt;
  private long savedAt;
  private long compactAt;
  private long unfreedBytes;
  private boolean examining;
  private boolean deleting;
  private boolean compacting;
  private RewriteBudget.Loan loan;
  private DiskSpace space;

  public Compactor(
      Replica replica,
      Lanes lanes,
      RewriteBudget budget,
      Loop loop,
      LogSettings settings,
      Marks marks,
      ClusterFormat format) {
    this.format = format;
    this.replica = replica;
    this.archive = replica.archive();
    this.lanes = lanes;
    this.budget = budget;
    this.loop = loop;
    this.settings = settings;
    this.marks = marks;
    this.audit = new Audit(replica, lanes, loop, marks);
    this.graceNanos =
        Math.min(
            MOST_GRACE_NANOS, settings.segmentBytes() * Clock.SECOND / SLOW_LOG_BYTES_PER_SECOND);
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
    if (!unreadable.isEmpty()) {
      toExamine.add(unreadable.removeFirst());
    }
    examineNext();
    deleteEmpty();
    compactNext();
    saveIfDue();
  }

  /** Also drops what a peer's later state has dropped. */
  public void anticipate(RetainedRuns later) {
    for (Lane lane : lanes.all()) {
      int end = later.oldestSegment(lane.id());
      lane.index()
          .oldestClosed()
          .map(run -> Math.max(run.segment(), ofPeer.oldestSegment(lane.id())))
          .filter(from -> from < end)
          .ifPresent(from -> lanes.freed().add(from, end));
    }
    ofPeer = later;
  }

  /** Looks for holes, at a moment when every segment has been measured since it last changed. */
  public void audit() {
    if (loop.nanos() >= auditAt
        && !examining
        && toExamine.isEmpty()
        && unreadable.isEmpty()
        && lanes.freed().isEmpty()
        && archive.durable().nextSegment() == archive.latest().nextSegment()
        && segments.equals(archive.latest().segments())) {
      auditAt = loop.nanos() + REVIEW_NANOS;
      audit.compare(usages.values().stream().mapToLong(it -> it.retainedBytes).sum(), ofPeer);
      // A repair may mend a file and leave its name as it was.
      archive.holes().forEach(it -> Segment.find(segments, it).ifPresent(this::markStale));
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
    unreadable.retainAll(usages.keySet());
    for (Segment segment : segments) {
      if (usages.putIfAbsent(segment, new Usage(loop.nanos())) == null) {
        toExamine.add(segment);
      }
    }
  }

  private void markStale(Segment segment) {
    Usage usage = usages.get(segment);
    if (!usage.stale || unreadable.remove(segment)) {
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
          if (usage != null) {
            rows.found()
                .ifPresentOrElse(
                    it -> measure(segment, usage, it), () -> onUnreadable(segment, usage));
          }
          examineNext();
        });
  }

  /** It may never be repaired, but is known to be empty once every lane has moved past it. */
  private void onUnreadable(Segment segment, Usage usage) {
    if (lanes.all().stream().anyMatch(lane -> retains(lane, segment.end() - 1))) {
      unreadable.add(segment);
    } else {
      measure(segment, usage, List.of());
    }
  }

  private void measure(Segment segment, Usage usage, List<IndexFile.Row> rows) {
    usage.stale = false;
    usage.garbageSince = usage.garbageBytes == 0 ? loop.nanos() : usage.garbageSince;
    usage.retainedBytes =
        rows.stream().filter(this::isRetained).mapToLong(IndexFile.Row::recordBytes).sum();
    usage.garbageBytes =
        rows.stream().mapToLong(IndexFile.Row::recordBytes).sum() - usage.retainedBytes;
    usage.commandBytes = commandBytes(segment, usage.garbageBytes + usage.retainedBytes);
    long refusedBytes =
        rows.stream()
            .filter(row -> row.isUnused() && isRetained(row.lane(), segment.number()))
            .mapToLong(IndexFile.Row::recordBytes)
            .sum();
    usage.garbageBytes -= refusedBytes > segment.logBytes() / REFUSED_DIVISOR ? 0 : refusedBytes;
  }

  private long commandBytes(Segment segment, long recordBytes) {
    boolean isWorthIt =
        !segment.compacted()
            && recordBytes < segment.logBytes() / RECORDS_DIVISOR
            && segment.logBytes() > settings.segmentBytes() / SMALL_DIVISOR;
    return isWorthIt ? segment.logBytes() - recordBytes : 0;
  }

  private boolean isRetained(IndexFile.Row row) {
    return isRetained(row.lane(), row.segment());
  }

  private boolean isRetained(long id, int segment) {
    Lane lane = lanes.get(id);
    return lane != null && retains(lane, segment);
  }

  private boolean retains(Lane lane, int segment) {
    return lane.index().retains(segment) && segment >= ofPeer.oldestSegment(lane.id());
  }

  private boolean hasPassed(long nanos, long since) {
    return space.isFull() || loop.nanos() - since >= nanos;
  }

  private void deleteEmpty() {
    List<Segment> empty =
        usages.entrySet().stream()
            .filter(it -> !it.getValue().stale && it.getValue().retainedBytes == 0)
            .filter(it -> mayLoseItsEntries(it.getValue()))
            .map(Map.Entry::getKey)
            .sorted(Comparator.comparingInt(Segment::number))
            .toList();
    if (!empty.isEmpty() && !deleting) {
      deleting = true;
      archive.drop(
          empty,
          all -> {
            deleting = false;
            marks.hit(all ? "log.segments_deleted" : "log.drop_refused");
            refresh();
          });
    }
  }

  private void compactNext() {
    // Sources are deleted only after a checkpoint, which waits for the log's own sync.
    unfreedBytes = archive.isSaved() && !compacting ? 0 : unfreedBytes;
    if (compacting
        || loop.nanos() < compactAt
        || unfreedBytes > space.freeBytes() / UNFREED_DIVISOR) {
      return;
    }
    Optional<Compaction.Plan> plan = planRewrite().or(this::planMerge).or(this::planCompression);
    if (plan.isPresent()) {
      long bytes = plan.get().sources().stream().mapToLong(this::copyBytes).sum();
      loan = budget.borrow(archive, bytes).orElse(null);
      if (loan == null) {
        return;
      }
      compacting = true;
      unfreedBytes += bytes;
      // A quarter of the pace, since every replica on the disk may be compacting at once.
      new Compaction(
              replica,
              loop,
              settings.paceBytesPerSecond() / 4,
              plan.get(),
              it -> onCompacted(plan.get(), it))
          .start(this::isRetained);
    }
  }

  private void onCompacted(Compaction.Plan plan, Compaction.Outcome outcome) {
    compacting = false;
    loan.repay();
    if (outcome == Compaction.Outcome.LEFT_ALONE) {
      marks.hit("log.segment_left_alone");
      plan.sources().stream()
          .map(usages::get)
          .filter(Objects::nonNull)
          .forEach(it -> it.leftAlone = true);
    } else if (outcome == Compaction.Outcome.REPLACED
        && plan.compression() == Compression.ONLY_AIM) {
      marks.hit("log.segment_compressed");
    } else if (outcome == Compaction.Outcome.REPLACED) {
      marks.hit(plan.sources().size() > 1 ? "log.segments_merged" : "log.segment_rewritten");
      if (ofPeer.index() > replica.appliedIndex()) {
        marks.hit("log.compacted_by_peer");
      }
    } else {
      // It goes to the back of the queue, and does not hold up the rest.
      compactAt = loop.nanos() + REVIEW_NANOS;
      plan.sources().forEach(usages::remove);
      segments = List.of();
    }
    refresh();
    compactNext();
    saveIfDue();
  }

  /** A checkpoint holds the whole state, which may be far larger than what a rewrite copies. */
  private void saveIfDue() {
    if (!compacting || hasPassed(saveNanos(), savedAt)) {
      savedAt = loop.nanos();
      archive.flush();
    }
  }

  private long saveNanos() {
    return archive.durable().state().length * Clock.SECOND / CHECKPOINT_BYTES_PER_SECOND;
  }

  /** Of the segments that are due, the one that frees most for each byte copied. */
  private Optional<Compaction.Plan> planRewrite() {
    long available = budget.availableBytes(space);
    return usages.entrySet().stream()
        .filter(it -> isDue(it.getValue()) && copyBytes(it.getKey()) <= available)
        .max(
            Comparator.comparingDouble(
                it ->
                    (double) (it.getValue().garbageBytes + it.getValue().commandBytes)
                        / it.getValue().retainedBytes))
        .map(Map.Entry::getKey)
        .map(it -> new Compaction.Plan(it.number(), it.span(), List.of(it), compression()));
  }

  private Compression compression() {
    return format.get() < Segment.COMPRESSED_FORMAT ? Compression.NEVER : Compression.IF_IT_SHRINKS;
  }

  /** The newest goes first, since it will be kept longest. */
  private Optional<Compaction.Plan> planCompression() {
    long available = budget.availableBytes(space);
    return segments.reversed().stream()
        .filter(it -> !it.compressed() && compression() != Compression.NEVER)
        .filter(it -> it.logBytes() > settings.segmentBytes() / SMALL_DIVISOR)
        .filter(it -> mayBeCompressed(usages.get(it)) && copyBytes(it) <= available)
        .findFirst()
        .map(it -> new Compaction.Plan(it.number(), it.span(), List.of(it), Compression.ONLY_AIM));
  }

  /** One that has begun to expire will be deleted or rewritten anyway. */
  private boolean mayBeCompressed(Usage usage) {
    return !usage.stale
        && !usage.leftAlone
        && usage.retainedBytes > 0
        && usage.garbageBytes == 0
        && (loop.nanos() - usage.seenAt) / Clock.MILLISECOND >= settings.compressAfterMillis();
  }

  /** About the most that a copy takes: an item of an index is smaller than any record. */
  private long copyBytes(Segment segment) {
    long recordBytes = usages.get(segment).retainedBytes;
    return recordBytes + Math.min(segment.indexBytes(), recordBytes);
  }

  private boolean isDue(Usage usage) {
    return !usage.stale
        && usage.retainedBytes > 0
        && ((usage.garbageBytes > 0 && hasPassed(graceNanos, usage.garbageSince))
            || (usage.commandBytes > 0 && mayLoseItsEntries(usage)));
  }

  private boolean mayLoseItsEntries(Usage usage) {
    return hasPassed(Math.min(DELETE_GRACE_NANOS, graceNanos), usage.seenAt);
  }

  /** A merge is limited by these, since a small compressed file may hold any amount. */
  private long plainBytes(Segment segment) {
    Usage usage = usages.get(segment);
    return segment.compressed()
        ? usage.retainedBytes + usage.garbageBytes + segment.indexBytes()
        : segment.bytes();
  }

  private Optional<Compaction.Plan> planMerge() {
    long most = settings.segmentBytes() / MERGED_SIZE_DIVISOR;
    for (int i = 0; i + 1 < segments.size() && !space.isFull(); i++) {
      Segment first = segments.get(i);
      Segment second = segments.get(i + 1);
      if (plainBytes(first) + plainBytes(second) > most) {
        continue;
      }
      int span = MERGE_RADIX;
      while (first.number() / span != second.number() / span) {
        span *= MERGE_RADIX;
      }
      int number = first.number() - first.number() % span;
      List<Segment> block = Segment.overlapping(segments, number, number + span);
      if (number + span <= archive.durable().nextSegment()
          && block.stream().mapToLong(this::plainBytes).sum() <= most
          && block.stream().mapToLong(Segment::indexBytes).sum() <= MERGED_INDEX_BYTES
          && block.stream()
              .map(usages::get)
              .allMatch(it -> !it.stale && loop.nanos() - it.seenAt > graceNanos)) {
        return Optional.of(new Compaction.Plan(number, span, block, compression()));
      }
    }
    return Optional.empty();
  }
}
