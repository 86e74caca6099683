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
 * finishing one, or sending a good part of one, is cut off. Most of the room for requests is
 * reserved for those that came first, or a crowd would cut each other off before any had finished.
 */
final class SlowClients {
  /** Replies wait off the heap, and requests on it. */
  private static final long NODE_REPLY_BYTES = 128 << 20;

  private static final long NODE_REQUEST_BYTES = 64 << 20;

  /** However little heap is left, one request of any size may take its time. */
  private static final long LEAST_BYTES = 2L * Limits.REQUEST_BYTES;

  /** Past half the bound, a client that has stalled for this long is cut off already. */
  private static final long STALL_NANOS = Clock.SECOND;

  private final Holders halfSent;
  private final Holders unread;

  SlowClients(BufferLimits buffers) {
    this.halfSent = new Holders(() -> Math.max(LEAST_BYTES, buffers.of(NODE_REQUEST_BYTES)));
    this.unread = new Holders(() -> NODE_REPLY_BYTES);
  }

  private static final class Held {
    final Watch owner;
    long bytes;
    long reservedBytes;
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

    /** Likewise, of those with no reservation. The others are cut off only if they stall. */
    private final Set<Held> unreserved = new LinkedHashSet<>();

    private long totalBytes;
    private long reservedBytes;

    Holders(LongSupplier limit) {
      this.limit = limit;
    }

    void set(Held held, long bytes, boolean moved) {
      if (held.bytes > 0 && (moved || bytes == 0)) {
        holders.remove(held);
        unreserved.remove(held);
      }
      if (bytes > 0 && holders.add(held)) {
        held.movedAt = System.nanoTime();
      }
      if (bytes > 0 && held.reservedBytes == 0) {
        unreserved.add(held);
      }
      totalBytes += bytes - held.bytes;
      held.bytes = bytes;
    }

    /** In place of any reservation that it has. */
    void reserve(Held held, long bytes) {
      reservedBytes -= held.reservedBytes;
      held.reservedBytes = bytes > 0 && reservedBytes + bytes <= reservableBytes() ? bytes : 0;
      reservedBytes += held.reservedBytes;
    }

    private long reservableBytes() {
      long limitBytes = limit.getAsLong();
      return limitBytes - Math.max(LEAST_BYTES, limitBytes / 4);
    }

    void trim() {
      long limitBytes = limit.getAsLong();
      while (totalBytes > limitBytes / 2) {
        Held stalest = holders.iterator().next();
        boolean hasStalled = System.nanoTime() - stalest.movedAt >= STALL_NANOS;
        if (totalBytes <= limitBytes && !hasStalled) {
          return;
        }
        Held cut = hasStalled || unreserved.isEmpty() ? stalest : unreserved.iterator().next();
        cut.owner.connection.onClosed();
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

    void onRead(long heldBytes, long requestBytes, boolean moved) {
      if (moved) {
        halfSent.reserve(request, requestBytes);
      }
      halfSent.set(request, heldBytes, moved);
      halfSent.trim();
    }

    void onWritten(long unreadBytes, boolean moved) {
      unread.set(replies, unreadBytes, moved);
      unread.trim();
    }

    void end() {
      halfSent.reserve(request, 0);
      halfSent.set(request, 0, true);
      unread.set(replies, 0, true);
    }
  }
}
