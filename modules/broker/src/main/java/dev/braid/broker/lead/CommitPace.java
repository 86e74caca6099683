package dev.braid.broker.lead;

/** How long a log waits between entries. See journal/batch-frames.md for what that gains. */
final class CommitPace {
  /**
   * After an entry with fewer items than this, the next may follow sooner, for the sake of a caller
   * that awaits each answer.
   */
  private static final int USUAL_ITEMS = 4;

  /** Past this many the wait grows, until at twice as many it has doubled. */
  private static final int BUSY_ITEMS = 64;

  /** So large an entry costs more by its bytes than by its sync, and gains nothing by growing. */
  private static final int LARGE_BYTES = 256 << 10;

  /** A producer has at most so many in flight to a lane, so a longer wait would lower its rate. */
  private static final int WINDOW_ITEMS = 1_024;

  private CommitPace() {}

  static long nanos(long usualNanos, int lastItems, long queuedBytes) {
    if (lastItems <= BUSY_ITEMS || lastItems >= WINDOW_ITEMS || queuedBytes >= LARGE_BYTES) {
      return usualNanos * Math.clamp(lastItems, 1, USUAL_ITEMS) / USUAL_ITEMS;
    }
    return usualNanos * Math.min(lastItems, 2 * BUSY_ITEMS) / BUSY_ITEMS;
  }
}
