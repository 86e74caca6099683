package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;

/**
 * The replicated state machine of a log. Its state changes only in {@link #apply},
 * deterministically.
 */
public interface StateMachine {
  /** Resets to a checkpoint's state, which is empty for a new log. */
  void restore(byte[] state);

  /** Applies a committed data entry. Its body starts at {@link Entry#HEADER_BYTES} of the frame. */
  void apply(Entry entry, byte[] frame);

  /**
   * Takes a snapshot as a segment closes. The result must depend on nothing but the entries
   * applied.
   */
  Archive.Snapshot snapshot(int segment);

  /** That segment's index file can now be read. */
  default void onArchived(int segment) {}

  /**
   * Called at each tick, to delete or rewrite closed segments that are partly or wholly unneeded.
   */
  default void compact(DiskSpace space) {}

  /**
   * A peer's later checkpoint does not fit on this disk. Messages that it has dropped may be
   * compacted away here.
   */
  default void anticipate(Checkpoint later) {}

  /** This replica leads, and has applied all that earlier leaders committed. */
  void onLeading();

  /**
   * This replica has lost leadership. Its proposals that were not yet applied may or may not
   * commit.
   */
  void onDeposed();

  /** {@link Replica#canPropose} may have become true. */
  void onRest();
}
