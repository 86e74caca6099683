package dev.braid.broker.lane;

import dev.braid.log.DiskSpace;
import dev.braid.log.store.Archive;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The disk space that all of a node's rewrites may borrow at once. A write to a full disk blocks
 * its queue, so rewrites that together filled the disk could never delete their sources.
 */
public final class RewriteBudget {
  private static final int FREE_SPACE_DIVISOR = 4;

  private final Map<Archive, Long> charges = new LinkedHashMap<>();

  /** It may include part of the reserve, which a rewrite then more than repays. */
  long availableBytes(DiskSpace space) {
    charges.keySet().removeIf(Archive::isStopped);
    return space.freeBytes() / FREE_SPACE_DIVISOR
        - charges.values().stream().mapToLong(Long::longValue).sum();
  }

  void charge(Archive archive, long bytes) {
    charges.put(archive, bytes);
  }

  void release(Archive archive) {
    charges.remove(archive);
  }
}
