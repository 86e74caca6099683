package dev.braid.net;

import dev.braid.protocol.port.BufferLimits;
import java.util.ArrayDeque;
import java.util.Deque;

/** What a node's loop has sent to clients, and has yet to be written. */
final class ClientWrites {
  /** With this much on the heap to write, no client's connection is writable. */
  private static final long NODE_UNWRITTEN_BYTES = 32 << 20;

  /** A connection is here, or in a batch, at most once. */
  final Deque<NettyConnection> waiting = new ArrayDeque<>();

  private final BufferLimits limits;
  private long unwrittenBytes;

  ClientWrites(BufferLimits limits) {
    this.limits = limits;
  }

  /** Counts replies that wait on the heap; negative as they leave it. */
  void charge(long bytes) {
    unwrittenBytes += bytes;
  }

  /** Once replies are off the heap, {@link SlowClients} bounds them. */
  boolean hasRoom() {
    return unwrittenBytes < limits.of(NODE_UNWRITTEN_BYTES);
  }
}
