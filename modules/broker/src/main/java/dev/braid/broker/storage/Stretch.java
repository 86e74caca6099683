package dev.braid.broker.storage;

import dev.braid.broker.lane.Run;

/**
 * A backlog is read from disk in stretches of about {@link #BYTES}. Their bounds follow from the
 * index alone, so the leader can ask for several before any has been read.
 *
 * @param number consecutive within a segment, so that replicas can take turns
 * @param messageBytes the mean size of a message near it
 * @param runBytes the size of the run that it is part of, which no read of it exceeds
 */
public record Stretch(long number, long end, double messageBytes, long runBytes) {
  /** Enough for a disk to read at its best, and too little to hold up the loop that sends it. */
  public static final int BYTES = 2 << 20;

  static final int MOST_ITEMS = 64 * Run.BLOCK_ITEMS;

  static Stretch around(Run.Summary run, long offset) {
    double messageBytes = (double) run.bytes() / run.count();
    int items = Math.clamp((long) (BYTES / messageBytes), 1, MOST_ITEMS);
    if (items > Run.BLOCK_ITEMS) {
      items -= items % Run.BLOCK_ITEMS; // So that no block of the index is read twice.
    }
    long turn = (offset - run.firstOffset()) / items;
    return new Stretch(
        run.segment() + turn,
        Math.min(run.endOffset(), run.firstOffset() + (turn + 1) * items),
        messageBytes,
        run.bytes());
  }

  Stretch endingAt(long offset) {
    return new Stretch(number, offset, messageBytes, runBytes);
  }
}
