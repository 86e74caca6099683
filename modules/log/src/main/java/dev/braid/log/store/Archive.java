package dev.braid.log.store;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.Members;
import dev.braid.log.Segment;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
   * @param state is asked once, off the loop, while later entries are being applied
   * @param index the contents of the segment's index file, in order
   * @param needed which earlier segments the state still refers to
   */
  public record Snapshot(Supplier<byte[]> state, List<byte[]> index, IntPredicate needed) {
    public Snapshot(byte[] state, List<byte[]> index, IntPredicate needed) {
      this(() -> state, index, needed);
    }
  }

  private record Encoded(Checkpoint checkpoint, byte[] file) {}

  /** Says what the committed state still needs. Every {@link Swap} is checked with it. */
  public interface Guard {
    /**
     * Prepares a search, to be run off the loop, for those of the {@code old} segments that hold
     * something which is retained, and which the segments {@code after} a swap lack.
     */
    Function<Files, List<Segment>> stillNeeded(List<Segment> old, List<Segment> after);
  }

  private static final byte[] NO_STATE = {};

  private final Folder folder;
  private final Tail tail;
  private final Guard guard;

  /** Segments whose files someone is writing or means to adopt; each once for every claim. */
  private final List<Segment> claimed = new ArrayList<>();

  /** Those that have been replaced since a checkpoint was last saved, which still names them. */
  private final List<Segment> replaced = new ArrayList<>();

  /** The last checkpoint that has entered the folder's queue, and those that are to follow it. */
  private final ArrayDeque<Checkpoint> saved = new ArrayDeque<>();

  /** Saves and deletions, in order. The first is under way, and calls {@link #endStep}. */
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();

  /** That of the last checkpoint that has entered the folder's queue. */
  private byte[] state;

  private final CRC32C openChecksum = new CRC32C();
  private Checkpoint latest;
  private Checkpoint durable;
  private Set<Integer> holes = Set.of();
  private boolean stopped;
  private int evictedBelow;
  private long evictedFrom = -1;

  /** The folder is a queue of its own, so that a checkpoint holds up no entry's sync. */
  public Archive(Folder folder, Tail tail, Checkpoint checkpoint, Guard guard) {
    this.guard = guard;
    this.folder = folder;
    this.tail = tail;
    this.state = checkpoint.state();
    this.latest = checkpoint.withState(NO_STATE);
    this.saved.add(latest);
    this.durable = checkpoint;
  }

  /** The last checkpoint that was taken. It may not be on disk yet, and it lacks its state. */
  public Checkpoint latest() {
    return latest;
  }

  public Checkpoint durable() {
    return durable;
  }

  /**
   * Whether the checkpoint on disk has every swap, so that what those replaced is being deleted.
   */
  public boolean isSaved() {
    return durable.segments().equals(latest.segments());
  }

  /** The queue in which to write the files of a segment for a {@link Swap}. */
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
    return Segment.find(latest.segments(), segment.number()).equals(Optional.of(segment));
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
        new Checkpoint(
            last.point(), number + 1, members, segments, NO_STATE, last.secret(), tail.format());
    tail.whenDurable(
        () -> {
          long at = 0;
          for (byte[] chunk : snapshot.index()) {
            folder.write(Segment.indexFile(number), at, chunk);
            at += chunk.length;
          }
        });
    save(checkpoint, snapshot.state(), byNeed.get(false), onDurable);
  }

  /** The segment numbers under which something is retained that cannot be found here. */
  public Set<Integer> holes() {
    return holes;
  }

  public void setHoles(Set<Integer> numbers) {
    holes = numbers;
  }

  /**
   * Deletes those of these segments in which nothing is retained. Unless it is stopped first, it
   * calls back with whether that was all of them.
   */
  public void drop(List<Segment> segments, Consumer<Boolean> done) {
    findStillNeeded(
        segments,
        List.of(),
        needed -> {
          Set<Segment> kept = new HashSet<>(needed);
          List<Segment> unneeded =
              segments.stream().filter(it -> holds(it) && !kept.contains(it)).toList();
          if (!unneeded.isEmpty()) {
            save(latest.withSegments(after(unneeded, List.of())), null, unneeded, () -> {});
          }
          done.accept(needed.isEmpty());
        });
  }

  /**
   * Drops the segments below a number that a peer, which has closed them too, no longer has. Their
   * absence there is only a reason to look: the guard decides.
   */
  public void dropAbsentFrom(List<Segment> peers, int below, Runnable done) {
    List<Segment> absent =
        latest.segments().stream()
            .filter(it -> it.end() <= below)
            .filter(it -> Segment.overlapping(peers, it.number(), it.end()).isEmpty())
            .toList();
    drop(absent, _ -> done.run());
  }

  /** Replaces segments with others, whose files are durable, if that loses nothing. */
  void replace(List<Segment> old, List<Segment> fresh, Consumer<Boolean> done) {
    if (!fits(old, fresh)) {
      done.accept(false);
      return;
    }
    findStillNeeded(
        old,
        fresh,
        needed -> {
          boolean valid = needed.isEmpty() && fits(old, fresh);
          if (valid) {
            latest = latest.withSegments(after(old, fresh));
            replaced.addAll(old);
          }
          done.accept(valid);
        });
  }

  /** Saves the swaps made so far, and then deletes what they replaced. */
  public void flush() {
    if (!replaced.isEmpty() && !stopped) {
      saveAgain();
    }
  }

  /** Replaces the checkpoint's file, as when that is damaged. */
  public void saveAgain() {
    save(latest, null, List.of(), () -> {});
  }

  private void findStillNeeded(
      List<Segment> old, List<Segment> fresh, Consumer<List<Segment>> done) {
    List<Segment> leaving = old.stream().filter(it -> !fresh.contains(it)).toList();
    if (leaving.isEmpty()) {
      done.accept(List.of());
      return;
    }
    folder.read(
        guard.stillNeeded(leaving, after(old, fresh)),
        needed -> {
          if (!stopped) {
            done.accept(needed);
          }
        });
  }

  /** Whether the old segments are all still here, and no others are in the way of the new. */
  private boolean fits(List<Segment> old, List<Segment> fresh) {
    List<Segment> rest = after(old, List.of());
    return old.stream().allMatch(this::holds)
        && fresh.stream()
            .allMatch(
                it ->
                    it.end() <= latest.nextSegment()
                        && Segment.overlapping(rest, it.number(), it.end()).isEmpty());
  }

  private List<Segment> after(List<Segment> old, List<Segment> fresh) {
    Set<Segment> gone = new HashSet<>(old);
    return Stream.concat(
            latest.segments().stream().filter(it -> !gone.contains(it)), fresh.stream())
        .sorted(Comparator.comparingInt(Segment::number))
        .toList();
  }

  /**
   * Keeps the files of these segments from being deleted. Equal contents have equal names, so a
   * compaction, a repair and a refill may all be after the same files.
   */
  public void claim(List<Segment> segments) {
    claimed.addAll(segments);
  }

  /** Ends a claim, and deletes whichever of the files nobody else uses. */
  public void release(List<Segment> segments) {
    segments.forEach(claimed::remove);
    if (!stopped) {
      // After any checkpoint that is on its way to the disk.
      addStep(
          () -> {
            delete(segments);
            endStep();
          });
    }
  }

  /** A file that any checkpoint still names is left for the save of the first that does not. */
  private void delete(List<Segment> segments) {
    segments.stream()
        .filter(it -> it.end() <= saved.element().nextSegment()) // Or its name may be the tail's.
        .flatMap(it -> it.parts().stream())
        .filter(part -> !isNamed(part, latest.segments()))
        .filter(part -> saved.stream().noneMatch(it -> isNamed(part, it.segments())))
        .filter(part -> claimed.stream().noneMatch(it -> isNamed(part, List.of(it))))
        .forEach(part -> folder.delete(part.name()));
  }

  /** By name, since two versions may have written other indexes for one segment. */
  private static boolean isNamed(Segment.Part part, List<Segment> segments) {
    return Segment.find(segments, part.segment()).stream()
        .flatMap(it -> it.parts().stream())
        .anyMatch(it -> it.name().equals(part.name()));
  }

  /** The new state is null if it is that of the checkpoint before. */
  private void save(
      Checkpoint checkpoint, Supplier<byte[]> newState, List<Segment> dropped, Runnable onDurable) {
    List<Segment> unneeded = Stream.concat(replaced.stream(), dropped.stream()).toList();
    replaced.clear();
    latest = checkpoint;
    saved.add(checkpoint);
    addStep(
        () -> {
          byte[] before = state;
          int format = tail.format();
          folder.read(
              _ -> {
                Checkpoint whole = checkpoint.withState(newState == null ? before : newState.get());
                return new Encoded(whole, whole.encode(format));
              },
              encoded -> write(encoded, unneeded, onDurable));
        });
  }

  private void write(Encoded encoded, List<Segment> unneeded, Runnable onDurable) {
    if (stopped) {
      return;
    }
    Checkpoint checkpoint = encoded.checkpoint;
    state = checkpoint.state();
    SmallFile.replace(folder, Checkpoint.FILE, encoded.file);
    folder.sync(
        () -> {
          durable = checkpoint;
          onDurable.run();
        });
    saved.remove();
    delete(unneeded);
    endStep();
  }

  /** It follows the earlier steps, and all that the tail has written so far. */
  private void addStep(Runnable step) {
    tail.whenDurable(
        () -> {
          steps.add(step);
          if (steps.size() == 1) {
            step.run();
          }
        });
  }

  private void endStep() {
    steps.remove();
    if (!steps.isEmpty()) {
      steps.element().run();
    }
  }
}
