package dev.braid.broker.lane;

/**
 * What the lanes have put in the segment that is being written. Every replica works it out from
 * that segment's entries, so no checkpoint holds it.
 */
public final class OpenSegment {
  private long firstMillis;
  private int messages;

  void onSaved(LogClock clock) {
    firstMillis = messages++ == 0 ? clock.timeMillis() : firstMillis;
  }

  /**
   * Whether the time of day has moved further from its first message than an index item can say.
   */
  public boolean isOutrunBy(LogClock now) {
    return messages > 0 && now.timeMillis() - firstMillis >= Run.MOST_MILLIS;
  }
}
