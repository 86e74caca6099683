package dev.braid.sim.world;

import dev.braid.protocol.port.Clock;

/** One queue for what a machine sends or receives, or both, in which no frame overtakes another. */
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
    freeAt = Math.max(freeAt, now) + Clock.SECOND * packets / packetsPerSecond + nanosFor(bytes);
    return freeAt - now;
  }

  long nanosFor(int bytes) {
    return Clock.SECOND * bytes / bytesPerSecond;
  }
}
