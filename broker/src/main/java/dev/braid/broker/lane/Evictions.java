package dev.braid.broker.lane;

import dev.braid.log.replica.Replica;
import dev.braid.log.store.Entry;
import java.util.ArrayDeque;

/**
 * Lets go of the page cache behind the slowest reader. The kernel then reuses a few warm pages for
 * new messages, and keeps the rest of its memory for backlogs.
 */
public final class Evictions {
  private static final int STRIDE_BYTES = 1 << 20;

  /** The latest strides stay, for a follower that is a little behind. */
  private static final int LEAST_STRIDES = 4;

  /** Older ones are left to the kernel. */
  private static final int MOST_STRIDES = 16_384;

  private record Stride(long timeMillis, int segment, long end) {}

  private final ArrayDeque<Stride> strides = new ArrayDeque<>();
  private long bytes;

  public void onApplied(Entry entry, Lanes lanes, Replica replica) {
    bytes += entry.length();
    if (bytes < STRIDE_BYTES) {
      return;
    }
    bytes = 0;
    strides.add(new Stride(entry.timeMillis(), entry.segment(), entry.at()));
    if (strides.size() > MOST_STRIDES) {
      strides.poll();
    }
    long unreadFrom = unreadFromMillis(lanes);
    // Two at a time catch up in the end, without a burst of work for the kernel.
    for (int i = 0; i < 2 && strides.size() > LEAST_STRIDES; i++) {
      if (strides.peek().timeMillis < unreadFrom) {
        Stride read = strides.poll();
        replica.evict(read.segment, read.end);
      }
    }
  }

  /** When the oldest message that is yet to be read was stored. With no group, none is read. */
  private static long unreadFromMillis(Lanes lanes) {
    long oldest = Long.MAX_VALUE;
    for (Lane lane : lanes.all()) {
      long read = Math.max(lane.index().start(), lane.cursors().isEmpty() ? 0 : lane.readByAll());
      if (read < lane.end()) {
        oldest = Math.min(oldest, lane.index().millisAt(read));
      }
    }
    return oldest;
  }
}
