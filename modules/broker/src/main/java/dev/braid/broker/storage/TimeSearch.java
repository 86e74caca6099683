package dev.braid.broker.storage;

import dev.braid.broker.lane.Lane;

/**
 * Finds where a time falls in a lane. The index in memory gives only a lower bound, which is where
 * a group that starts at that time has its cursor; the exact offset takes a read, off the loop.
 */
public final class TimeSearch {
  private static final long UNKNOWN = -1;

  private final PageReader reader;
  private final Lane lane;
  private final long millis;
  private long found;
  private boolean searching;

  public TimeSearch(PageReader reader, Lane lane, long millis) {
    this.reader = reader;
    this.lane = lane;
    this.millis = millis;
    this.found = millis > 0 ? UNKNOWN : 0;
  }

  /** Every message before this offset is older. It is exact soon after it is first asked for. */
  public long offset() {
    if (found != UNKNOWN) {
      return found;
    }
    long from = lane.index().offsetBefore(millis);
    if (from < lane.end() && !searching) {
      searching = true;
      reader.findTime(
          lane,
          millis,
          offset -> {
            searching = false;
            found = offset.found().orElse(UNKNOWN);
          });
    }
    return from;
  }
}
