package dev.braid.log.raft;

import dev.braid.protocol.port.Clock;
import java.util.List;

/**
 * The pace at which a follower that has been away is sent old entries. At full speed, it would take
 * the leader's time, network and collector from the messages of the moment.
 */
final class CatchUp {
  /**
   * Entries go this many times slower than whole files are copied, since they cost the loop far
   * more.
   */
  private static final int SHARE = 4;

  /** So many go at once for each new one, so a catch-up is shorter than the absence was. */
  private static final int FREE_PER_NEW_ENTRY = 2;

  private long lastsUntil = Long.MIN_VALUE;
  private long lastIndex;
  private long freeEntries;

  /** Before these entries go, of a log that now ends at that index. */
  long pauseNanos(List<byte[]> frames, long endIndex, long now, long copyBytesPerSecond) {
    freeEntries = now < lastsUntil ? freeEntries + FREE_PER_NEW_ENTRY * (endIndex - lastIndex) : 0;
    lastsUntil = now + Clock.SECOND;
    lastIndex = endIndex;
    long free = Math.clamp(freeEntries, 0, frames.size());
    freeEntries -= free;
    long bytes = frames.stream().skip(free).mapToLong(frame -> frame.length).sum();
    long nanos = bytes * SHARE * Clock.SECOND / copyBytesPerSecond;
    // Commits may need it meanwhile, if the other follower fails.
    return Math.min(nanos, Followers.QUIET_NANOS / 2);
  }
}
