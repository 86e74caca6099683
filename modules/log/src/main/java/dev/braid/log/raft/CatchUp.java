package dev.braid.log.raft;

import dev.braid.log.ReplicaContext;
import dev.braid.protocol.port.Clock;
import java.util.List;

/**
 * Throttles the old entries sent to a lagging follower. Unthrottled, they would take the leader's
 * CPU, network and garbage collector from live traffic.
 */
final class CatchUp {
  /**
   * Entries are sent this many times slower than files are copied, since they cost the event loop
   * far more.
   */
  private static final int SHARE = 4;

  /**
   * A fifth of the usual time between entries, so that a follower catches up even on the busiest
   * log.
   */
  private static final long NANOS_PER_ENTRY = 400_000;

  private CatchUp() {}

  static long pauseNanos(ReplicaContext context, List<byte[]> frames) {
    long bytes = frames.stream().mapToLong(frame -> frame.length).sum();
    return Math.min(
        frames.size() * NANOS_PER_ENTRY,
        bytes * SHARE * Clock.SECOND / context.settings().copyBytesPerSecond());
  }
}
