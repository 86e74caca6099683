package dev.braid.sim.world;

import dev.braid.protocol.port.Clock;

/** One queue for all that a machine sends and receives, in which no frame overtakes another. */
final class Bottleneck {
  private final long packetsPerSecond;
  private final long bytesPerSecond;
  private long freeAt;

  Bottleneck(long packetsPerSecond, long bytesPerSecond) {
    this.packetsPerSecond = packetsPerSecond;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Queues a frame, and returns how long it will be until it is through. */
  long pass(long now, int packets, int bytes) {
    freeAt =
        Math.max(freeAt, now)
            + Clock.SECOND * packets / packetsPerSecond
            + Clock.SECOND * bytes / bytesPerSecond;
    return freeAt - now;
  }
}
