package dev.braid.log.store;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.Members;
import dev.braid.log.Segment;
import dev.braid.log.disk.Folder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * The closed end of a replica's log: it turns each segment that closes into a checkpoint, and
 * replaces or deletes segments as it is told.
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
  private boolean stopped;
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

  /** The queue in which to write the files of a segment for {@link #replace}. */
  public Folder folder() {
    return folder;
  }

  /** Once it is stopped, nothing more may be queued in its folder. */
  public void stop() {
    stopped = true;
  }

  public boolean isStopped() {
    return stopped;
  }

  public boolean holds(Segment segment) {
    return isIn(latest, segment);
  }

  private static boolean isIn(Checkpoint checkpoint, Segment segment) {
    return Segment.find(checkpoint.segments(), segment.number()).equals(Optional.of(segment));
  }

  /** Whether a segment is here as it was written, and so its entries can still be read. */
  public boolean hasEntriesOf(int segment) {
    return segment >= latest.nextSegment()
        || Segment.find(latest.segments(), segment).filter(it -> !it.compacted()).isPresent();
  }

  /** Whether this file of a segment is still in use. If not, a read of it may well fail. */
  public boolean uses(int segment, String file) {
    return segment >= latest.nextSegment()
        || Segment.find(latest.segments(), segment)
            .filter(it -> it.logFile().equals(file) || it.indexFile().equals(file))
            .isPresent();
  }

  public long bytes() {
    return Segment.bytesOf(latest.segments()) + tail.openBytes();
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
    save(checkpoint, byNeed.get(false), onDurable);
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
            && fresh.stream()
                .allMatch(
                    it ->
                        it.end() <= latest.nextSegment()
                            && Segment.overlapping(segments, it.number(), it.end()).isEmpty());
    if (valid) {
      segments.addAll(fresh);
      segments.sort(Comparator.comparingInt(Segment::number));
      save(latest.withSegments(segments), old, () -> {});
    } else {
      discard(fresh);
    }
    return valid;
  }

  /** Deletes the files of these segments, unless they are in use. */
  public void discard(List<Segment> segments) {
    Checkpoint saved = latest;
    tail.whenDurable(
        () -> delete(segments, saved)); // After any checkpoint that is yet to be saved.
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
