package dev.braid.log.store;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.Members;
import dev.braid.log.disk.Folder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * The closed end of a replica's log: it turns each segment that closes into a checkpoint, and
 * deletes those no longer needed.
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

  private final Folder folder;
  private final Tail tail;
  private final CRC32C openChecksum = new CRC32C();
  private Checkpoint latest;
  private Checkpoint durable;
  private int evictedBelow;
  private long evictedFrom = -1;

  /** The folder is a queue of its own, so that a checkpoint holds up no entry's sync. */
  public Archive(Folder folder, Tail tail, Checkpoint checkpoint) {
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

  /** Whether the entries of a segment can still be read. */
  public boolean keeps(int segment) {
    return segment >= latest.nextSegment()
        || latest.segments().reversed().stream().anyMatch(it -> it.number() == segment);
  }

  public long bytes() {
    return latest.segments().stream().mapToLong(it -> it.logBytes() + it.indexBytes()).sum()
        + tail.openBytes();
  }

  /** Nobody is expected to read the flood just before this byte again. */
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
    save(checkpoint, byNeed.get(false), onDurable);
  }

  /** Deletes the segments that a later, committed checkpoint no longer needs. */
  public void retainOnly(Checkpoint later) {
    Set<Segment> needed = new HashSet<>(later.segments());
    Map<Boolean, List<Segment>> byNeed =
        latest.segments().stream().collect(Collectors.partitioningBy(needed::contains));
    if (!byNeed.get(false).isEmpty()) {
      save(latest.withSegments(byNeed.get(true)), byNeed.get(false), () -> {});
    }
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
          unneeded.forEach(old -> old.parts().forEach(part -> folder.delete(part.name())));
        });
  }
}
