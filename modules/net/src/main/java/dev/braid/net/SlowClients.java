package dev.braid.net;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Bounds the memory that a node's clients tie up by being slow: in requests that they have half
 * sent, and in replies that they have not read. Past the bound, whoever has gone longest without
 * finishing one, or sending a good part of one, is cut off. Most of the room for requests is
 * reserved for those that came first, or a crowd would cut each other off before any had finished.
 *
 * <p>Each of a node's loops has one, and they keep to one bound. A loop cuts off only its own
 * clients, and wakes the loop whose client should go first.
 */
final class SlowClients {
  /** Replies wait off the heap, and requests on it. */
  private static final long NODE_REPLY_BYTES = 128 << 20;

  private static final long NODE_REQUEST_BYTES = 64 << 20;

  /** However little heap is left, one request of any size may take its time. */
  private static final long LEAST_BYTES = 2L * Limits.REQUEST_BYTES;

  /** Past half the bound, a client that has stalled for this long is cut off already. */
  private static final long STALL_NANOS = Clock.SECOND;

  /** Past the bound by this part of it, a loop no longer waits for another to cut somebody off. */
  private static final int OVERSHOOT_DIVISOR = 8;

  private static final long NEVER = Long.MAX_VALUE;

  private final Holders halfSent;
  private final Holders unread;

  /** For a node's first loop, which takes a turn whenever {@code wake} is run. */
  SlowClients(BufferLimits buffers, Runnable wake) {
    this(
        new Bound(() -> Math.max(LEAST_BYTES, buffers.of(NODE_REQUEST_BYTES))),
        new Bound(() -> NODE_REPLY_BYTES),
        wake);
  }

  private SlowClients(Bound requests, Bound replies, Runnable wake) {
    this.halfSent = new Holders(requests, wake);
    this.unread = new Holders(replies, wake);
    requests.loops.add(halfSent);
    replies.loops.add(unread);
  }

  SlowClients forAnotherLoop(Runnable wake) {
    return new SlowClients(halfSent.bound, unread.bound, wake);
  }

  /** A node's limit on one of the two, and what its loops hold together. Any of them may use it. */
  private static final class Bound {
    final LongSupplier limit;
    final AtomicLong totalBytes = new AtomicLong();
    final AtomicLong reservedBytes = new AtomicLong();
    final List<Holders> loops = new CopyOnWriteArrayList<>();

    Bound(LongSupplier limit) {
      this.limit = limit;
    }

    boolean reserve(long bytes) {
      long limitBytes = limit.getAsLong();
      if (reservedBytes.addAndGet(bytes) <= limitBytes - Math.max(LEAST_BYTES, limitBytes / 4)) {
        return true;
      }
      reservedBytes.addAndGet(-bytes);
      return false;
    }

    /** The loop with the earliest of these times, or the caller's if none is earlier. */
    Holders earliest(Holders own, ToLongFunction<Holders> time) {
      Holders earliest = own;
      for (Holders each : loops) {
        earliest = time.applyAsLong(each) < time.applyAsLong(earliest) ? each : earliest;
      }
      return earliest;
    }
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

  /** One loop's half-sent requests, or unread replies, that hold any memory. */
  private static final class Holders {
    private final Bound bound;
    private final Runnable wake;
    private final AtomicBoolean isWoken = new AtomicBoolean();

    /** The longest stalled first. */
    private final Set<Held> holders = new LinkedHashSet<>();

    /** Likewise, of those with no reservation. The others are cut off only if they stall. */
    private final Set<Held> unreserved = new LinkedHashSet<>();

    // When the first of each last moved, for the other loops to see.
    private volatile long stalestAt = NEVER;
    private volatile long unreservedAt = NEVER;

    Holders(Bound bound, Runnable wake) {
      this.bound = bound;
      this.wake = wake;
    }

    void set(Held held, long bytes, boolean moved) {
      if (held.bytes == 0 && bytes == 0) {
        return;
      } else if (held.bytes > 0 && (moved || bytes == 0)) {
        holders.remove(held);
        unreserved.remove(held);
      }
      if (bytes > 0 && holders.add(held)) {
        held.movedAt = System.nanoTime();
      }
      if (bytes > 0 && held.reservedBytes == 0) {
        unreserved.add(held);
      }
      bound.totalBytes.addAndGet(bytes - held.bytes);
      held.bytes = bytes;
      stalestAt = firstMovedAt(holders);
      unreservedAt = firstMovedAt(unreserved);
    }

    private static long firstMovedAt(Set<Held> some) {
      return some.isEmpty() ? NEVER : some.iterator().next().movedAt;
    }

    /** In place of any reservation that it has. */
    void reserve(Held held, long bytes) {
      if (bytes != held.reservedBytes) {
        bound.reservedBytes.addAndGet(-held.reservedBytes);
        held.reservedBytes = bytes > 0 && bound.reserve(bytes) ? bytes : 0;
      }
    }

    void trim() {
      if (isWoken.get()) {
        isWoken.set(false);
      }
      for (Held cut; !holders.isEmpty() && (cut = nextToCut()) != null; ) {
        cut.owner.connection.onClosed();
      }
    }

    /** Null unless it is one of this loop's. */
    private Held nextToCut() {
      long limitBytes = bound.limit.getAsLong();
      long totalBytes = bound.totalBytes.get();
      if (totalBytes <= limitBytes / 2) {
        return null;
      }
      Holders stalest = bound.earliest(this, it -> it.stalestAt);
      boolean hasStalled = stalest.stalestAt <= System.nanoTime() - STALL_NANOS;
      if (totalBytes <= limitBytes && !hasStalled) {
        return null;
      }
      Holders first = bound.earliest(this, it -> it.unreservedAt);
      boolean cutsStalest = hasStalled || first.unreservedAt == NEVER;
      Holders cutter = cutsStalest ? stalest : first;
      if (cutter == this) {
        return (cutsStalest ? holders : unreserved).iterator().next();
      } else if (!cutter.isWoken.getAndSet(true)) {
        cutter.wake.run();
      }
      boolean mayWait = totalBytes <= limitBytes + limitBytes / OVERSHOOT_DIVISOR;
      return mayWait || unreserved.isEmpty() ? null : unreserved.iterator().next();
    }
  }

  void trim() {
    halfSent.trim();
    unread.trim();
  }

  /** What one connection holds. A report may close it, or any other. */
  final class Watch {
    private final NettyConnection connection;

    // Null until its client has been slow.
    private Held request;
    private Held replies;

    Watch(NettyConnection connection) {
      this.connection = connection;
    }

    void onRead(long heldBytes, long requestBytes, boolean moved) {
      if (request == null && heldBytes == 0) {
        return;
      }
      request = request == null ? new Held(this) : request;
      if (moved) {
        halfSent.reserve(request, requestBytes);
      }
      halfSent.set(request, heldBytes, moved);
      halfSent.trim();
    }

    void onWritten(long unreadBytes, boolean moved) {
      if (replies != null || unreadBytes > 0) {
        replies = replies == null ? new Held(this) : replies;
        unread.set(replies, unreadBytes, moved);
        unread.trim();
      }
    }

    void end() {
      if (request != null) {
        halfSent.reserve(request, 0);
        halfSent.set(request, 0, true);
      }
      if (replies != null) {
        unread.set(replies, 0, true);
      }
    }
  }
}
