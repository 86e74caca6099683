package dev.braid.log.store;

import static dev.braid.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.braid.log.DiskBudget;
import dev.braid.log.Members;
import dev.braid.log.Segment;
import dev.braid.protocol.port.Folder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * A replica's closed segments. The archive writes a checkpoint as each segment closes, and replaces
 * or deletes segments on request.
 */
public final class Archive {
  /** Evictions overlap, since the kernel drops only whole runs of pages. */
  private static final long EVICTED_BYTES = 4 << 20;

  /**
   * What a state machine leaves behind when a segment closes.
   *
   * @param index the contents of the segment's index file, in order
   * @param needed which earlier segments the state still refers to
   */
  public record Snapshot(byte[] state, List<byte[]> index, IntPredicate needed) {}

  /** A repair or a rewrite, which writes files for {@link #replace}. */
  public final class Replacement {
    private final DiskBudget.Charge charge = diskBudget.newCharge();

    public boolean isUnderWay() {
      return replacements.contains(this);
    }

    public void end() {
      charge.set(0);
      replacements.remove(this);
      if (!stopped && !discarded.isEmpty()) {
        discard(List.of());
      }
    }
  }

  private final DiskBudget diskBudget;
  private final List<Replacement> replacements = new ArrayList<>();
  private final List<Segment> discarded = new ArrayList<>();
  private final Folder folder;
  private final Tail tail;
  private final CRC32C openChecksum = new CRC32C();
  private Checkpoint latest;
  private Checkpoint durable;
  private boolean stopped;
  private int evictedBelow;
  private long evictedFrom = -1;

  /** The folder has its own I/O queue, so that a checkpoint delays no entry's fsync. */
  public Archive(Folder folder, DiskBudget diskBudget, Tail tail, Checkpoint checkpoint) {
    this.diskBudget = diskBudget;
    this.folder = folder;
    this.tail = tail;
    this.latest = checkpoint;
    this.durable = checkpoint;
  }

  /** The last checkpoint that was taken. It may not be on disk yet. */
  public Checkpoint latest() {
    return latest;
  }

  public Checkpoint durable() {
    return durable;
  }

  /** The queue in which to write the files of a segment for {@link #replace}. */
  public Folder folder() {
    return folder;
  }

  /** After this call, nothing more may be queued in the archive's folder. */
  public void stop() {
    stopped = true;
    List.copyOf(replacements).forEach(Replacement::end);
  }

  /** Charges the node's disk budget with the bytes that the replacement will write. */
  public Replacement beginReplacement(long bytes) {
    Replacement replacement = new Replacement();
    replacement.charge.set(bytes);
    replacements.add(replacement);
    return replacement;
  }

  public boolean isStopped() {
    return stopped;
  }

  public boolean holds(Segment segment) {
    return isIn(latest, segment);
  }

  private static boolean isIn(Checkpoint checkpoint, Segment segment) {
    return Segment.covering(checkpoint.segments(), segment.number()).contains(segment);
  }

  /** Whether a segment is here as it was written, and so its entries can still be read. */
  public boolean hasEntriesOf(int segment) {
    return segment >= latest.nextSegment()
        || Segment.covering(latest.segments(), segment).stream().anyMatch(it -> !it.compacted());
  }

  /** Whether this file of a segment is still in use. If not, a read of it may well fail. */
  public boolean uses(int segment, String file) {
    return segment >= latest.nextSegment()
        || Segment.covering(latest.segments(), segment).stream()
            .anyMatch(it -> it.logFile().equals(file) || it.indexFile().equals(file));
  }

  public long bytes() {
    return Segment.bytesOf(latest.segments()) + tail.openBytes();
  }

  /**
   * Drops the bytes just before {@code end} from the page cache, since no reader is expected to
   * need them again.
   */
  public void evict(int segment, long end) {
    if (segment > evictedBelow) {
      if (evictedFrom >= 0) {
        folder.evict(Segment.logFile(evictedBelow), evictedFrom, Long.MAX_VALUE);
        folder.evict(Segment.indexFile(evictedBelow), 0, Long.MAX_VALUE);
      }
      evictedBelow = segment;
    }
    evictedFrom = Math.max(0, end - EVICTED_BYTES);
    folder.evict(Segment.logFile(segment), evictedFrom, end);
  }

  public boolean isEvicted(int segment) {
    return segment < evictedBelow;
  }

  public void onApplied(byte[] frame) {
    openChecksum.update(frame);
  }

  public void close(Entry last, Members members, Snapshot snapshot, Runnable onDurable) {
    int number = last.segment();
    check(number == latest.nextSegment(), "segments close in order", number, latest.nextSegment());
    CRC32C indexChecksum = new CRC32C();
    snapshot.index().forEach(indexChecksum::update);
    long indexBytes = snapshot.index().stream().mapToLong(chunk -> chunk.length).sum();
    Map<Boolean, List<Segment>> byNeed =
        latest.segments().stream()
            .collect(Collectors.partitioningBy(it -> snapshot.needed().test(it.number())));
    List<Segment> segments = new ArrayList<>(byNeed.get(true));
    segments.add(
        new Segment(
            number,
            1,
            false,
            last.at() + last.length(),
            (int) openChecksum.getValue(),
            indexBytes,
            (int) indexChecksum.getValue()));
    openChecksum.reset();
    Checkpoint checkpoint =
        new Checkpoint(last.point(), number + 1, members, segments, snapshot.state());
    tail.whenDurable(
        () -> {
          long at = 0;
          for (byte[] chunk : snapshot.index()) {
            folder.write(Segment.indexFile(number), at, chunk);
            at += chunk.length;
          }
        });
    save(checkpoint, requireNonNull(byNeed.get(false)), onDurable);
  }

  /** Deletes the segments below a number that a peer, which has closed them too, no longer has. */
  public void retainOnly(List<Segment> peers, int below) {
    List<Segment> unneeded =
        latest.segments().stream()
            .filter(it -> it.end() <= below)
            .filter(it -> Segment.overlapping(peers, it.number(), it.end()).isEmpty())
            .toList();
    if (!unneeded.isEmpty()) {
      replace(unneeded, List.of());
    }
  }

  /**
   * Swaps some segments for others, whose files are durable and hold all that is still needed of
   * them. If the old ones have changed meanwhile, it discards the new ones and returns false.
   */
  public boolean replace(List<Segment> old, List<Segment> fresh) {
    Set<Segment> gone = new HashSet<>(old);
    List<Segment> segments = new ArrayList<>(latest.segments());
    segments.removeIf(gone::contains);
    boolean valid =
        segments.size() + gone.size() == latest.segments().size()
            && fresh.stream().allMatch(it -> fitsAmong(segments, it));
    if (valid) {
      segments.addAll(fresh);
      segments.sort(Comparator.comparingInt(Segment::number));
      save(latest.withSegments(segments), old, () -> {});
    } else {
      discard(fresh);
    }
    return valid;
  }

  private boolean fitsAmong(List<Segment> others, Segment fresh) {
    return fresh.end() <= latest.nextSegment()
        && Segment.overlapping(others, fresh.number(), fresh.end()).stream()
            .allMatch(it -> it.isSiblingOf(fresh) && !it.equals(fresh));
  }

  /**
   * Deletes the files of these segments, unless they are in use. That waits for any checkpoint that
   * is yet to be saved, and for all replacements: a repair and a rewrite may produce the same
   * files.
   */
  public void discard(List<Segment> segments) {
    discarded.addAll(segments);
    Checkpoint saved = latest;
    tail.whenDurable(
        () -> {
          if (replacements.isEmpty()) {
            delete(discarded, saved);
            discarded.clear();
          }
        });
  }

  private void delete(List<Segment> segments, Checkpoint saved) {
    segments.stream()
        .filter(it -> !isIn(saved, it) && !holds(it))
        .flatMap(it -> it.parts().stream())
        .forEach(part -> folder.delete(part.name()));
  }

  private void save(Checkpoint checkpoint, List<Segment> unneeded, Runnable onDurable) {
    latest = checkpoint;
    tail.whenDurable(
        () -> {
          SmallFile.replace(folder, Checkpoint.FILE, checkpoint.encode());
          folder.sync(
              () -> {
                durable = checkpoint;
                onDurable.run();
              });
          delete(unneeded, checkpoint);
        });
  }
}
