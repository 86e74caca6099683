package dev.braid.log.replica;

import dev.braid.log.ReplicaContext;
import dev.braid.protocol.port.Clock;

/** Keeps the downloads that share it to {@code copy-bytes-per-second} in all. */
final class CopyPace {
  private final ReplicaContext context;
  private long freeAt;

  CopyPace(ReplicaContext context) {
    this.context = context;
    this.freeAt = context.nanos();
  }

  /** Counts bytes that are asked for now, and says when their download may ask for more. */
  long charge(int bytes) {
    long nanos = bytes * Clock.SECOND / context.settings().copyBytesPerSecond();
    freeAt = Math.max(freeAt, context.nanos()) + nanos;
    return freeAt;
  }

  /** Forgives all that was charged. */
  void lift() {
    freeAt = context.nanos();
  }
}
