package dev.braid.broker.storage;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Entry;
import dev.braid.protocol.model.TopicRole;
import java.util.ArrayDeque;

/**
 * Drops a flood of messages from the page cache once every group has read them, so that the kernel
 * reuses a few pages and need not find new ones. Ordinary traffic stays cached, for whoever may
 * read it again.
 */
public final class Evictions {
  /** The log is judged and evicted in strides of this size. */
  private static final int STRIDE_BYTES = 1 << 20;

  /** A stride that takes no longer than this is part of a flood. */
  private static final long FLOOD_MILLIS = 150;

  /** The latest strides stay, for a follower that is a little behind. */
  private static final int LEAST_STRIDES = 4;

  /** Older ones are left to the kernel. */
  private static final int MOST_STRIDES = 16_384;

  private record Stride(long timeMillis, int segment, long end) {}

  private final ArrayDeque<Stride> strides = new ArrayDeque<>();
  private long bytes;
  private long beganMillis;

  public void onApplied(Entry entry, Lanes lanes, Replica replica) {
    bytes += entry.length();
    if (bytes < STRIDE_BYTES) {
      return;
    }
    bytes = 0;
    long nowMillis = lanes.clock().timeMillis();
    boolean flood = nowMillis - beganMillis <= FLOOD_MILLIS;
    beganMillis = nowMillis;
    if (!flood) {
      return;
    }
    strides.add(new Stride(nowMillis, entry.segment(), entry.at()));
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

  /**
   * When the oldest message that is yet to be read was stored. With no group, none is read; but a
   * partition's readers may need none, and it would keep its whole log's flood in the cache.
   */
  private static long unreadFromMillis(Lanes lanes) {
    long oldest = Long.MAX_VALUE;
    for (Lane lane : lanes.all()) {
      boolean awaitsAGroup = lane.cursors().isEmpty() && lane.role() != TopicRole.PARTITIONED;
      long read = Math.max(lane.index().start(), awaitsAGroup ? 0 : lane.readByAll());
      if (read < lane.end()) {
        oldest = Math.min(oldest, lane.index().millisAt(read));
      }
    }
    return oldest;
  }
}
