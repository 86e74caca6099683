package dev.braid.log.store;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogSettings;
import dev.braid.log.Point;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.port.Folder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The live end of a replica's log: its recent entries, its term, and which of them are synced.
 *
 * <p>Writes return at once and share syncs. What must wait for the disk waits in {@link
 * #whenDurable}. An entry's bytes stay in memory at least until it is both synced and applied.
 */
public final class Tail {
  private static final int LOAD_BYTES = 1 << 20;

  /**
   * Less is read from disk at a time, since arrays of half a megabyte are costly for the collector.
   */
  private static final int READ_BYTES = 256 << 10;

  private record Waiter(long write, Runnable action) {}

  private final ReplicaContext context;
  private final Folder folder;
  private final Filler filler;
  private final List<Entry> entries;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Long> syncsAskedAt = new ArrayDeque<>();

  /** The entry before the first in {@code entries}. */
  private Point base;

  private int segment;
  private int at;
  private long openedAt;
  private boolean closeSoon;
  private boolean leading;
  private int term;
  private final boolean foundTermFile;
  private final long checkpointSecret;
  private long writes;
  private long termWrite;
  private long writesAsked;
  private long writesSynced;
  private long durableIndex;
  private long firstCached;
  private long cachedBytes;
  private Entry lastFound;

  public Tail(ReplicaContext context, Folder folder, Recovery recovery, Supplier<DiskSpace> space) {
    Checkpoint checkpoint = recovery.checkpoint().orElseThrow();
    this.context = context;
    this.folder = folder;
    this.filler = new Filler(folder, space);
    this.entries = new ArrayList<>(recovery.entries());
    this.base = checkpoint.point();
    this.segment = checkpoint.nextSegment();
    this.openedAt = context.nanos();
    this.term = recovery.term();
    this.foundTermFile = recovery.foundTermFile();
    this.checkpointSecret = checkpoint.secret();
    this.durableIndex = last().index();
    this.firstCached = durableIndex + 1;
    if (!entries.isEmpty()) {
      movePast(entries.getLast());
    }
  }

  public Point last() {
    return entries.isEmpty() ? base : entries.getLast().point();
  }

  /** Null if the log does not reach that far, or no longer reaches back that far. */
  public Entry entry(long index) {
    return index <= base.index() || index > last().index()
        ? null
        : entries.get((int) (index - base.index() - 1));
  }

  public List<Entry> entriesAfter(long index) {
    return entries.subList((int) (index - base.index()), entries.size());
  }

  public boolean holds(Point point) {
    Entry entry = entry(point.index());
    return point.equals(entry == null ? base : entry.point());
  }

  /** Whether the entries in this range, both ends included, are here and take at most so much. */
  public boolean fitsIn(long from, long to, long bytes) {
    return lastWithin(from, to, bytes) >= to;
  }

  /** The last entry of a range up to which all are here and take at most so much; or one before. */
  public long lastWithin(long from, long to, long bytes) {
    long last = from - 1;
    for (long left = bytes; last < to && entry(last + 1) != null; last++) {
      left -= entry(last + 1).length();
      if (left < 0) {
        break;
      }
    }
    return last;
  }

  /** The format of what this replica writes now. */
  public int format() {
    return context.format().get();
  }

  public int term() {
    return term;
  }

  public void setTerm(int value) {
    check(value >= term, "a term never goes back", value, term);
    if (value > term) {
      term = value;
      writeTerm();
      termWrite = ++writes;
    }
  }

  private void writeTerm() {
    SmallFile.replace(folder, Recovery.TERM_FILE, SmallFile.encode(Recovery.TERM, term));
  }

  /** Replaces a file that is damaged. */
  public void saveTermAgain() {
    writeTerm();
    writes++;
    whenDurable(() -> {});
  }

  /**
   * Looks for one of these committed entries whose file has been deleted or cut short. Writes to it
   * would go on succeeding.
   */
  public void findMissing(Folder bulk, long from, long to, Consumer<Optional<Entry>> done) {
    long last = Math.min(to, durableIndex);
    long first = Math.max(from, base.index() + 1);
    if (first <= last) {
      List<Entry> ends = List.of(entry(first), entry(last));
      bulk.read(
          files -> ends.stream().filter(it -> it.isMissingFrom(files.uncached())).findFirst(),
          done);
    } else {
      done.accept(Optional.empty());
    }
  }

  /** A replica that was refilled takes its term from its log, and has no file until the next. */
  public boolean hasTermFile() {
    return (foundTermFile || termWrite > 0) && isTermDurable();
  }

  public boolean isTermDurable() {
    return writesSynced >= termWrite;
  }

  /** Writes a new entry, as leader. */
  public void create(Point point, Commit commit, Entry.Kind kind, ByteWriter body) {
    LogSettings settings = context.settings();
    // MicroRaft forgets entries at multiples of its interval, so a checkpoint must fall on each.
    boolean closes =
        closeSoon
            || at + body.size() >= settings.segmentBytes()
            || point.index() % settings.tailEntries() == 0;
    append(Entry.create(context.log(), point, commit, secret(), kind, closes, format(), body));
  }

  private long secret() {
    long last = entries.isEmpty() ? checkpointSecret : entries.getLast().secret();
    return last == Entry.NO_SECRET ? context.host().random().nextLong() | Long.MIN_VALUE : last;
  }

  public void append(Entry entry) {
    check(
        entry.index() == last().index() + 1,
        "entries are dense",
        entry.index(),
        last().index() + 1);
    context.format().raiseTo(entry.format());
    entry.segment = segment;
    entry.at = at;
    entries.add(entry);
    cachedBytes += entry.length();
    String file = Segment.logFile(segment);
    folder.write(file, at, entry.frame);
    filler.onWritten(file, entry);
    writes++;
    movePast(entry);
  }

  private void movePast(Entry entry) {
    segment = entry.closes() ? entry.segment + 1 : entry.segment;
    at = entry.closes() ? 0 : entry.at + entry.length();
    openedAt = entry.closes() ? context.nanos() : openedAt;
    closeSoon &= !entry.closes();
  }

  /** Makes the next entry that this replica creates the last of its segment. */
  public void closeSoon() {
    closeSoon = true;
  }

  public void truncateFrom(long index) {
    Entry first = entry(index);
    for (; segment > first.segment; segment--) {
      folder.delete(Segment.logFile(segment));
    }
    at = first.at;
    folder.truncate(Segment.logFile(segment), at);
    filler.onTruncated();
    writes++;
    List<Entry> cut = entriesAfter(index - 1);
    cachedBytes -= cut.stream().filter(entry -> entry.frame != null).mapToLong(Entry::length).sum();
    cut.clear();
    durableIndex = Math.min(durableIndex, index - 1);
    firstCached = Math.min(firstCached, index);
    lastFound = null;
    context.marks().hit("log.truncated");
  }

  /** Runs the action once everything written so far is synced: at once, if it already is. */
  public void whenDurable(Runnable action) {
    if (writesSynced == writes && waiters.isEmpty()) {
      action.run();
      return;
    }
    waiters.add(new Waiter(writes, action));
    if (writesAsked < writes) {
      long upTo = writes;
      Point last = last();
      writesAsked = upTo;
      syncsAskedAt.add(context.nanos());
      folder.sync(() -> onSynced(upTo, last));
    }
  }

  private void onSynced(long upTo, Point last) {
    writesSynced = upTo;
    syncsAskedAt.remove();
    if (holds(last)) {
      durableIndex = Math.max(durableIndex, last.index());
    }
    while (!waiters.isEmpty() && waiters.peek().write() <= upTo) {
      waiters.poll().action().run();
    }
  }

  public long durableIndex() {
    return durableIndex;
  }

  /** How long the oldest unfinished sync has taken so far. */
  public long syncDelayNanos() {
    return syncsAskedAt.isEmpty() ? 0 : context.nanos() - syncsAskedAt.peek();
  }

  /**
   * Only a leader keeps what it has applied. On a follower nobody reads it, and each collection
   * would copy it.
   */
  public void setLeading(boolean value) {
    leading = value;
  }

  public long cachedBytes() {
    return cachedBytes;
  }

  /** The number of the segment that is being written. */
  public int openSegment() {
    return segment;
  }

  /** For how long the segment that is being written has been open, at most since it was read. */
  public long openNanos() {
    return context.nanos() - openedAt;
  }

  /** The length of the segment that is being written. */
  public int openBytes() {
    return at;
  }

  /** The entry that holds a byte of a segment, or null if it is only on disk. */
  public Entry cached(int inSegment, int byteAt) {
    if (lastFound != null
        && lastFound.frame != null
        && compare(lastFound, inSegment, byteAt) == 0) {
      return lastFound;
    }
    for (long low = firstCached, high = last().index(); low <= high; ) {
      Entry middle = entry((low + high) >>> 1);
      int order = compare(middle, inSegment, byteAt);
      if (order == 0) {
        lastFound = middle;
        return middle;
      }
      low = order < 0 ? middle.index() + 1 : low;
      high = order > 0 ? middle.index() - 1 : high;
    }
    return null;
  }

  private static int compare(Entry entry, int inSegment, int byteAt) {
    if (entry.segment != inSegment) {
      return Integer.compare(entry.segment, inSegment);
    }
    return entry.at > byteAt ? 1 : entry.at + entry.length() <= byteAt ? -1 : 0;
  }

  /**
   * Gets the frames of a run of entries that starts at {@code from}: about a megabyte at most. The
   * callback runs at once if they are in memory, and gets none if the first cannot be read.
   */
  public void load(long from, long to, Consumer<List<byte[]>> done) {
    List<Entry> wanted = new ArrayList<>();
    long end = from < firstCached ? Math.min(to, firstCached - 1) : to;
    long most =
        from < firstCached
            ? Math.clamp(4L * entry(from).length(), READ_BYTES, LOAD_BYTES)
            : LOAD_BYTES;
    for (long index = from, bytes = 0; index <= end && bytes < most; index++) {
      if (index > from && entry(index).length() > Entry.MAX_BYTES) {
        break; // An earlier version's, which may need a whole frame.
      }
      wanted.add(entry(index));
      bytes += wanted.getLast().length();
    }
    if (from >= firstCached) {
      List<byte[]> frames = new ArrayList<>(wanted.size());
      wanted.forEach(entry -> frames.add(entry.frame));
      done.accept(frames);
    } else {
      int log = context.log();
      folder.read(
          files ->
              wanted.stream()
                  .map(entry -> entry.read(log, files))
                  .takeWhile(Optional::isPresent)
                  .map(Optional::get)
                  .toList(),
          done);
    }
  }

  /** Lets go of the bytes, and in time the handles, of entries up to {@code applied}. */
  public void release(long applied) {
    while (cachedBytes > (leading ? context.settings().cacheBytes() : 0)
        && firstCached <= Math.min(applied, durableIndex)) {
      Entry entry = entry(firstCached++);
      cachedBytes -= entry.length();
      entry.frame = null;
    }
    // MicroRaft keeps a tenth of an interval before its snapshot, and may ask for all since.
    int interval = context.settings().tailEntries();
    long surplus = Math.min(applied - interval - interval / 8 - 2, durableIndex) - base.index();
    if (surplus > interval / 8) {
      List<Entry> old = entries.subList(0, (int) surplus);
      cachedBytes -=
          old.stream().filter(entry -> entry.frame != null).mapToLong(Entry::length).sum();
      old.forEach(entry -> entry.frame = null);
      base = old.getLast().point();
      firstCached = Math.max(firstCached, base.index() + 1);
      old.clear();
    }
  }
}
