package dev.braid.net;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Clock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Bounds the memory that one I/O thread's clients tie up by being slow: in requests that they have
 * half sent, and in replies that they have not read. Past the bound, whoever has gone longest
 * without finishing one, or sending a good part of one, is cut off.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class SlowClients {
  /** Shared out among the I/O threads. Replies wait off the heap, and requests on it. */
  private static final long NODE_REPLY_BYTES = 128 << 20;

  private static final long NODE_REQUEST_BYTES = 64 << 20;

  /** Past half the bound, a client that has stalled for this long is cut off already. */
  private static final long STALL_NANOS = Clock.SECOND;

  private final Holders halfSent;
  private final Holders unread;

  SlowClients(int threads, BufferLimits buffers) {
    // However little heap is left, one request of any size may take its time.
    long least = 2L * Limits.REQUEST_BYTES;
    this.halfSent = new Holders(() -> Math.max(least, buffers.of(NODE_REQUEST_BYTES) / threads));
    this.unread = new Holders(() -> NODE_REPLY_BYTES / threads);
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
        stalest.owner.cutOff();
      }
    }
  }

  private void trim() {
    halfSent.trim();
    unread.trim();
  }

  /** Stands between one socket, or its TLS, and its reader. */
  final class Watch extends ChannelDuplexHandler {
    private final FrameReader reader;
    private final Held request = new Held(this);
    private final Held replies = new Held(this);
    private ChannelHandlerContext context;
    private long unsentBytes;
    private boolean gone;

    Watch(FrameReader reader) {
      this.reader = reader;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
      context = added;
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object bytes) {
      long steps = reader.steps();
      context.fireChannelRead(bytes);
      if (!gone) {
        halfSent.set(request, reader.heldBytes(), reader.steps() > steps);
        trim();
      }
    }

    @Override
    public void write(ChannelHandlerContext unused, Object bytes, ChannelPromise promise) {
      int size = ((ByteBuf) bytes).readableBytes();
      unsentBytes += size;
      context
          .write(bytes, promise)
          .addListener(
              sent -> {
                unsentBytes -= size;
                if (!gone && replies.bytes > 0) {
                  unread.set(replies, unsentBytes, true);
                }
              });
    }

    @Override
    public void flush(ChannelHandlerContext unused) {
      context.flush();
      if (!gone) {
        unread.set(replies, unsentBytes, false);
        trim();
      }
    }

    /** Closes beneath any TLS, whose farewell would wait behind the unread replies. */
    private void cutOff() {
      handlerRemoved(context);
      context.pipeline().firstContext().close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext unused) {
      gone = true;
      halfSent.set(request, 0, true);
      unread.set(replies, 0, true);
    }
  }
}
