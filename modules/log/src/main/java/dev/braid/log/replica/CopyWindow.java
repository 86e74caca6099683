package dev.braid.log.replica;

import dev.braid.protocol.port.Clock;

/**
 * How many chunks a copy may have asked of one peer, and not yet synced. At the peer's disk, on the
 * connection and at this disk, a commit waits behind those chunks at most. So the window grows
 * while they pass quickly, and shrinks once they queue anywhere. See journal/copying.md.
 */
final class CopyWindow {
  static final int MOST_BYTES = 16 * Download.CHUNK_BYTES;

  /**
   * How long a chunk may take, besides its own sync and one that was under way. It is not reckoned
   * from the quickest chunk, since each new stream would add to the queue that it found.
   */
  private static final long QUEUED_NANOS = 15 * Clock.MILLISECOND;

  private final int mostChunks;
  private int chunks = 1;

  /** A connection between nodes drops what exceeds 4 MiB, and the logs of both share it. */
  private int mostUnanswered = 4;

  /** What a sync takes with a window of one. Not the quickest: some find their work done. */
  private long leanSyncNanos;

  CopyWindow(long mostBytes) {
    this.mostChunks = Math.clamp(mostBytes / Download.CHUNK_BYTES, 1, Integer.MAX_VALUE);
  }

  int chunks() {
    return chunks;
  }

  int mostUnanswered() {
    return mostUnanswered;
  }

  /** The connection may have had no room for a chunk behind the others. */
  void onLost() {
    mostUnanswered = Math.max(1, mostUnanswered / 2);
  }

  /** A sync took so long, and ended so long after the first of its chunks was asked for. */
  void onSynced(long syncNanos, long chunkNanos) {
    // A wider window only lowers it, so that one slow sync is not allowed for ever.
    leanSyncNanos =
        chunks == 1 ? syncNanos : Math.min(leanSyncNanos, (7 * leanSyncNanos + syncNanos) / 8);
    boolean queued = chunkNanos > 2 * leanSyncNanos + QUEUED_NANOS;
    chunks = Math.clamp(queued ? chunks * 3 / 4 : chunks + 1, 1, mostChunks);
  }
}
