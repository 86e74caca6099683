package dev.braid.client;

import dev.braid.protocol.model.SlicePages;
import java.util.List;

/** Where a {@link Copier} copies to. If either step throws, the copier stops as in a crash. */
@FunctionalInterface
public interface PageSink {
  /**
   * Does the part of a batch's work that may overlap other batches', and returns the rest. That is
   * run only once every earlier batch's has succeeded, and must leave the batch safe: retention may
   * then drop it. Both steps must end by a deadline of their own.
   */
  Runnable prepare(List<SlicePages> batch);
}
