package dev.braid.broker.lane;

import dev.braid.log.replica.Replica;

/**
 * Finds where a time falls in a lane. The index in memory knows only the segment, which is where a
 * group that starts at that time has its cursor; the exact offset takes a read, off the loop.
 */
public final class TimeSearch {
  private static final long UNKNOWN = -1;

  private final Replica replica;
  private final LaneIndex index;
  private final long millis;
  private long found = UNKNOWN;
  private boolean searching;

  public TimeSearch(Replica replica, LaneIndex index, long millis) {
    this.replica = replica;
    this.index = index;
    this.millis = millis;
  }

  /** Every message before this offset is older. It is exact soon after it is first asked for. */
  public long offset() {
    if (found != UNKNOWN) {
      return found;
    }
    long from = index.offsetBefore(millis);
    if (from == index.end() || searching) {
      return from;
    }
    Run run = index.runOf(from);
    if (run.summary().firstMillis() >= millis) {
      found = from;
    } else {
      searching = true;
      Scan scan = new Scan(run, from, run.endOffset());
      replica.read(
          files -> scan.firstSince(millis, files),
          offset -> {
            searching = false;
            found = offset.orElse(UNKNOWN);
          });
    }
    return from;
  }
}
