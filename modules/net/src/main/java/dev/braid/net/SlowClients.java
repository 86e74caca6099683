package dev.braid.net;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a principal's stalled connections from blocking its other ones. Stalled connections hold
 * memory in half-sent requests and unread replies. Once the principal is at half of its memory
 * limit, they are closed, the longest stalled first.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class SlowClients {
  private static final long STALL_NANOS = Clock.SECOND;
  private static final long SWEEP_NANOS = STALL_NANOS / 10;

  private final MemoryAccount memory;
  private final ScheduledExecutorService thread;

  /** The half-sent requests and unread replies that hold any memory, the longest stalled first. */
  private final Set<Held> holders = new LinkedHashSet<>();

  private boolean sweepScheduled;

  SlowClients(MemoryAccount memory, ScheduledExecutorService thread) {
    this.memory = memory;
    this.thread = thread;
  }

  private static final class Held {
    final Watch owner;
    long bytes;
    long progressAt;

    Held(Watch owner) {
      this.owner = owner;
    }
  }

  private void set(Held held, long bytes, boolean progressed) {
    if (held.bytes > 0 && (progressed || bytes == 0)) {
      holders.remove(held);
    }
    if (bytes > 0 && holders.add(held)) {
      held.progressAt = System.nanoTime();
      scheduleSweep();
    }
    held.bytes = bytes;
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !holders.isEmpty() && !thread.isShutdown()) {
      sweepScheduled = true;
      thread.schedule(this::sweep, SWEEP_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void sweep() {
    sweepScheduled = false;
    while (!holders.isEmpty() && memory.heldBytes() > memory.limitBytes() / 2) {
      Held oldest = holders.iterator().next();
      if (System.nanoTime() - oldest.progressAt < STALL_NANOS) {
        break;
      }
      oldest.owner.close();
    }
    scheduleSweep();
  }

  /**
   * Sits between one socket, or its TLS handler, and its reader, and charges for a half-sent
   * request.
   */
  final class Watch extends ChannelDuplexHandler {
    private final FrameReader reader;
    private final Held request = new Held(this);
    private final Held replies = new Held(this);

    @SuppressWarnings("NullAway.Init") // Netty calls handlerAdded first.
    private ChannelHandlerContext context;

    private long unsentBytes;
    private boolean removed;

    Watch(FrameReader reader) {
      this.reader = reader;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
      context = added;
      chargeRequest(true);
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object bytes) {
      long frames = reader.frames();
      context.fireChannelRead(bytes);
      chargeRequest(reader.frames() > frames);
    }

    private void chargeRequest(boolean progressed) {
      int bytes = removed ? 0 : reader.heldBytes();
      if (bytes != request.bytes) {
        memory.charge(bytes - request.bytes);
      }
      set(request, bytes, progressed);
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
                if (!removed && replies.bytes > 0) {
                  set(replies, unsentBytes, true);
                }
              });
    }

    @Override
    public void flush(ChannelHandlerContext unused) {
      context.flush();
      if (!removed) {
        set(replies, unsentBytes, false);
      }
    }

    /** Closes beneath any TLS, whose close_notify would wait behind the unread replies. */
    private void close() {
      handlerRemoved(context);
      context.pipeline().firstContext().close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext unused) {
      removed = true;
      chargeRequest(true);
      set(replies, 0, true);
    }
  }
}
