package dev.braid.net;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A connection as its owner's loop sees it. Its socket is in one of three places:
 *
 * <ul>
 *   <li>nowhere, while it is being dialled or moved, and what is sent waits here;
 *   <li>on an {@link IoThread}, from being accepted until it is expedited;
 *   <li>on the loop's own thread.
 * </ul>
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class Link implements Connection, FrameReader.Sink {
  static final long WRITABLE_BYTES = 4 << 20;
  static final long QUEUED_BYTES = 64 << 20;

  /** How long a close waits for the other end to take what is queued. */
  private static final long LINGER_SECONDS = 2;

  private final NettyLoop loop;
  private final Listener listener;
  private final Runnable flush = this::flush;
  private final AtomicLong writtenBytes = new AtomicLong();

  private Optional<String> certifiedName = Optional.empty();
  private Channel socket;
  private IoThread ioThread;
  private List<byte[]> unsent = new ArrayList<>();
  private long sentBytes;
  private boolean flushDue;
  private boolean expedited;
  private boolean known;
  private volatile boolean deaf;
  private boolean closing;
  private boolean closed;

  private Link(NettyLoop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  static Link dialling(NettyLoop loop, Listener listener) {
    Link link = new Link(loop, listener);
    link.expedited = true;
    link.known = true;
    return link;
  }

  static Link accepted(NettyLoop loop, Listener listener, Channel socket, IoThread ioThread) {
    Link link = new Link(loop, listener);
    link.certifiedName = Tls.peerName(socket);
    link.socket = socket;
    link.ioThread = ioThread;
    return link;
  }

  @Override
  public void send(byte[] frame) {
    if (closing) {
      return;
    }
    if (queuedBytes() > QUEUED_BYTES) {
      close();
      return;
    }
    unsent.add(frame);
    sentBytes += Integer.BYTES + frame.length;
    flushSoon();
  }

  @Override
  public boolean isWritable() {
    return !closing && queuedBytes() < WRITABLE_BYTES;
  }

  @Override
  public void expedite() {
    if (!expedited && !closing) {
      expedited = true;
      ioThread.release(socket);
      ioThread = null;
      socket = null;
    }
  }

  @Override
  public Optional<String> certifiedName() {
    return certifiedName;
  }

  @Override
  public void close() {
    if (!closing) {
      closing = true;
      deaf = true;
      flushSoon();
    }
  }

  /** The socket is now connected, and on the loop's own thread. */
  void attach(Channel socket) {
    this.socket = socket;
    socket.closeFuture().addListener(ended -> loop.execute(this::onClosed));
    socket.flush();
    flushSoon();
  }

  @Override
  public void onFrame(byte[] frame) {
    if (!deaf) {
      known = true;
      loop.run(() -> listener.onFrame(this, frame));
    }
  }

  @Override
  public void onLarge(long bytes) {
    if (!deaf && (!expedited || bytes > Limits.FRAME_BYTES)) {
      deaf = true;
      known = true;
      loop.run(() -> listener.onOversized(this, bytes));
    }
  }

  void onClosed() {
    if (closed) {
      return;
    }
    closed = true;
    closing = true;
    deaf = true;
    unsent = List.of();
    if (known) {
      listener.onClosed(this);
    }
  }

  /** From any thread. Whether what more arrives would only be dropped. */
  boolean isDeaf() {
    return deaf;
  }

  private long queuedBytes() {
    return sentBytes - writtenBytes.get();
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      loop.atEndOfTurn(flush);
    }
  }

  private void flush() {
    flushDue = false;
    if (socket == null || closed) {
      return;
    }
    Channel to = socket;
    List<byte[]> frames = unsent;
    boolean last = closing;
    unsent = new ArrayList<>();
    if (ioThread == null) {
      write(to, frames, last);
    } else {
      ioThread.post(() -> write(to, frames, last));
    }
  }

  /** On the socket's thread. However many frames there are, they take one system call. */
  private void write(Channel to, List<byte[]> frames, boolean last) {
    int size = 0;
    for (byte[] frame : frames) {
      size += Integer.BYTES + frame.length;
    }
    try {
      if (size > 0) {
        ByteBuf bytes = to.alloc().directBuffer(size);
        for (byte[] frame : frames) {
          bytes.writeInt(frame.length).writeBytes(frame);
        }
        long written = size;
        to.writeAndFlush(bytes).addListener(done -> writtenBytes.addAndGet(written));
      }
    } catch (OutOfMemoryError noBuffer) {
      to.pipeline().fireExceptionCaught(noBuffer); // Closes, so no later frame can follow the gap.
      return;
    }
    if (last) {
      to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(done -> to.close());
      to.eventLoop().schedule(() -> to.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }
  }

  @Override
  public String toString() {
    return socket == null ? "a connection under way" : String.valueOf(socket.remoteAddress());
  }
}
