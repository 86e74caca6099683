package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.Segment;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.RewriteBudget;
import dev.braid.protocol.port.Files;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** What a log carries. It changes only in {@link #apply}, in the same way on every replica. */
public interface StateMachine extends Archive.Guard {
  /** Starts again from a checkpoint's state, in its format. It is empty for a new log. */
  void restore(byte[] state, int format);

  /** A committed entry of data. Its body starts at {@link Entry#HEADER_BYTES} of the frame. */
  void apply(Entry entry, byte[] frame);

  /** A segment has closed. The result must depend on nothing but the entries applied. */
  Archive.Snapshot snapshot(int segment);

  /** That segment's index file can now be read. */
  default void onArchived(int segment) {}

  /** At each tick: a chance to drop or rewrite the closed segments that it needs less of. */
  default void compact(DiskSpace space) {}

  /** What its compaction borrows space from, and so its replica's repairs must too. */
  default RewriteBudget rewrites() {
    return new RewriteBudget();
  }

  /** How many replicas of such logs share a node's disk, and so its reserve. */
  default int replicasPerNode() {
    return 1;
  }

  /** What its node's heap now leaves of a limit on a buffer. */
  default long bufferBytes(long fullBytes) {
    return fullBytes;
  }

  /** About how long it keeps a closed segment. Each should be reread for damage in that time. */
  default long lifetimeSeconds() {
    return Long.MAX_VALUE;
  }

  /** At each tick while it is up to date: a chance to look for {@linkplain Archive#holes holes}. */
  default void audit() {}

  /** What it still needs of its closed segments, in a form for a peer's {@link #anticipate}. */
  default byte[] retained() {
    return new byte[0];
  }

  /** Whatever a peer's state has dropped was dropped by a commit, and need not be kept here. */
  default void anticipate(byte[] retained) {}

  /** By default it reads no closed segment, and needs none that a peer can do without. */
  @Override
  default Function<Files, List<Segment>> stillNeeded(List<Segment> old, List<Segment> after) {
    return _ -> List.of();
  }

  /**
   * Prepares a check, to be run off the loop, that a peer's checkpoint has the files for all that
   * it retains under the segment numbers from {@code from} up to {@code end}. The files from {@code
   * deferred} on are not here, so what only they lead to goes unchecked.
   */
  default Predicate<Files> isWhole(Checkpoint later, int from, int end, int deferred) {
    return _ -> true;
  }

  /** Whether it may begin to lead. */
  enum Leave {
    GIVEN,
    AWAITED,
    /** The controller does not answer, so another replica had better lead. */
    OVERDUE
  }

  /** Asked at each tick once the replica has joined, and before {@link #onLeading}. */
  default Leave leaveToServe() {
    return Leave.GIVEN;
  }

  /** An operator confirms that the disk is not an old copy. */
  default void onVouched() {}

  /** This replica leads, and has applied all that earlier leaders committed. */
  void onLeading();

  /** It no longer does. What it proposed and has not seen applied may or may not be committed. */
  void onDeposed();

  /** {@link Replica#canPropose} may have become true. */
  void onRest();
}
