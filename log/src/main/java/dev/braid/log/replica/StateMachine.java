package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;

/** What a log carries. It changes only in {@link #apply}, in the same way on every replica. */
public interface StateMachine {
  /** Starts again from a checkpoint's state, which is empty for a new log. */
  void restore(byte[] state);

  /** A committed entry of data. Its body starts at {@link Entry#HEADER_BYTES} of the frame. */
  void apply(Entry entry, byte[] frame);

  /** A segment has closed. The result must depend on nothing but the entries applied. */
  Archive.Snapshot snapshot(int segment);

  /** That segment's index file can now be read. */
  default void onArchived(int segment) {}

  /** At each tick: a chance to drop or rewrite the closed segments that it needs less of. */
  default void compact(DiskSpace space) {}

  /** A peer's checkpoint does not fit on this disk. What it has dropped may be compacted away. */
  default void anticipate(Checkpoint later) {}

  /** This replica leads, and has applied all that earlier leaders committed. */
  void onLeading();

  /** It no longer does. What it proposed and has not seen applied may or may not be committed. */
  void onDeposed();

  /** {@link Replica#canPropose} may have become true. */
  void onRest();
}
