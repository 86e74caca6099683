package dev.braid.client;

import dev.braid.protocol.model.SlicePages;
import java.util.List;

/** Where a {@link Copier} copies to. If any step throws, the copier stops as in a crash. */
@FunctionalInterface
public interface PageSink {
  /**
   * Does the part of a batch's work that may overlap other batches', and returns the rest. That is
   * run only once every earlier batch's has succeeded. Each step must end by a deadline of its own.
   */
  Runnable prepare(List<SlicePages> batch);

  /**
   * Returns once a batch whose work is done is safe: retention may then drop it. Later batches'
   * work goes on meanwhile. By default, the work itself must leave it safe.
   */
  default void awaitSafe(List<SlicePages> batch) {}

  /** If so, a batch has at most 8 MiB and one page. Otherwise it has all that has arrived. */
  default boolean wantsSmallBatches() {
    return false;
  }
}
