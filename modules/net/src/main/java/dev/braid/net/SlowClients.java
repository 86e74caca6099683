package dev.braid.net;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Bounds the memory that a node's clients tie up by being slow: in requests that they have half
 * sent, and in replies that they have not read. Past the bound, whoever has gone longest without
 * finishing one, or sending a good part of one, is cut off.
 */
final class SlowClients {
  /** Replies wait off the heap, and requests on it. */
  private static final long NODE_REPLY_BYTES = 128 << 20;

  private static final long NODE_REQUEST_BYTES = 64 << 20;

  /** Past half the bound, a client that has stalled for this long is cut off already. */
  private static final long STALL_NANOS = Clock.SECOND;

  private final Holders halfSent;
  private final Holders unread;

  SlowClients(BufferLimits buffers) {
    // However little heap is left, one request of any size may take its time.
    long least = 2L * Limits.REQUEST_BYTES;
    this.halfSent = new Holders(() -> Math.max(least, buffers.of(NODE_REQUEST_BYTES)));
    this.unread = new Holders(() -> NODE_REPLY_BYTES);
  }

  private static final class Held {
    final Watch owner;
    long bytes;
    long movedAt;

    Held(Watch owner) {
      this.owner = owner;
    }
  }

  /** The half-sent requests, or the unread replies, that hold any memory. */
  private static final class Holders {
    private final LongSupplier limit;

    /** The longest stalled first. */
    private final Set<Held> holders = new LinkedHashSet<>();

    private long totalBytes;

    Holders(LongSupplier limit) {
      this.limit = limit;
    }

    void set(Held held, long bytes, boolean moved) {
      if (held.bytes > 0 && (moved || bytes == 0)) {
        holders.remove(held);
      }
      if (bytes > 0 && holders.add(held)) {
        held.movedAt = System.nanoTime();
      }
      totalBytes += bytes - held.bytes;
      held.bytes = bytes;
    }

    void trim() {
      long limitBytes = limit.getAsLong();
      while (totalBytes > limitBytes / 2) {
        Held stalest = holders.iterator().next();
        if (totalBytes <= limitBytes && System.nanoTime() - stalest.movedAt < STALL_NANOS) {
          return;
        }
        stalest.owner.connection.onClosed();
      }
    }
  }

  void trim() {
    halfSent.trim();
    unread.trim();
  }

  /** What one connection holds. A report may close it, or any other. */
  final class Watch {
    private final NettyConnection connection;
    private final Held request = new Held(this);
    private final Held replies = new Held(this);

    Watch(NettyConnection connection) {
      this.connection = connection;
    }

    void onRead(long heldBytes, boolean moved) {
      halfSent.set(request, heldBytes, moved);
      halfSent.trim();
    }

    void onWritten(long unreadBytes, boolean moved) {
      unread.set(replies, unreadBytes, moved);
      unread.trim();
    }

    void end() {
      halfSent.set(request, 0, true);
      unread.set(replies, 0, true);
    }
  }
}
