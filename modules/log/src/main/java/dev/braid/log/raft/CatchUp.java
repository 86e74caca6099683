package dev.braid.log.raft;

import dev.braid.log.ReplicaContext;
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

  /** A fifth of the usual time between entries, so that it gains on even the busiest log. */
  private static final long NANOS_PER_ENTRY = 400_000;

  private CatchUp() {}

  static long pauseNanos(ReplicaContext context, List<byte[]> frames) {
    long bytes = frames.stream().mapToLong(frame -> frame.length).sum();
    return Math.min(
        frames.size() * NANOS_PER_ENTRY,
        bytes * SHARE * Clock.SECOND / context.settings().copyBytesPerSecond());
  }
}
