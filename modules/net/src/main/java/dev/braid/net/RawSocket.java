package dev.braid.net;

import dev.braid.protocol.port.Clock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SocketChannel;

/**
 * A connected socket on Netty's transport, without a channel. With thousands of sockets, each of
 * the dozen objects of a channel and its pipeline is a cache miss.
 *
 * <p>It remembers that it is readable, and is not reported again and again meanwhile. So a socket
 * that must wait for its turn costs nothing, and its bytes stay in the kernel.
 */
abstract class RawSocket implements IoHandle {
  /** Called while the thread polls. */
  interface Events {
    void onReadable();

    void onWritable();

    void onThreadEnding();
  }

  IoRegistration registration;

  private Events events;
  private boolean readable;
  private boolean writable = true;
  private boolean hungUp;

  /** The channel belongs to no thread, and is not used again. */
  static RawSocket of(Channel channel) {
    return channel instanceof EpollSocketChannel epoll
        ? new OnEpoll((Socket) epoll.fd(), epoll.config())
        : new OnNio((SocketChannel) ((AbstractNioChannel) channel).unsafe().ch());
  }

  /** On that thread, which owns it from then on. */
  final void register(IoEventLoop thread, Events listener) throws IOException {
    events = listener;
    Future<IoRegistration> registered = thread.register(this);
    if (!registered.isSuccess()) {
      throw new IOException(registered.cause());
    }
    registration = registered.getNow();
    registration.submit(interest());
  }

  final boolean isReadable() {
    return readable;
  }

  final boolean isWritable() {
    return writable;
  }

  /** Whether the stream is known to end after the bytes that are still unread. */
  final boolean isHungUp() {
    return hungUp;
  }

  /** False at the end of the stream. A read that does not fill the buffer has left nothing. */
  final boolean read(ByteBuffer into) throws IOException {
    int count = receive(into);
    if (into.hasRemaining() && !hungUp) {
      readable = false;
      onInterestChanged();
    }
    return count > 0 || (count == 0 && !hungUp);
  }

  /** As {@link #send}. If anything is left, it is not writable until the kernel has room. */
  final void write(ByteBuffer from) throws IOException {
    send(from);
    if (from.hasRemaining()) {
      writable = false;
      onInterestChanged();
    }
  }

  final void unregister() {
    if (registration != null) {
      registration.cancel();
      registration = null;
    }
  }

  final void release() {
    unregister();
    try {
      closeFile();
    } catch (IOException broken) {
      // The file is given back all the same.
    }
  }

  /** Only Netty calls it. */
  @Override
  public final void close() {
    events.onThreadEnding();
  }

  final void onPolled(boolean hasBytes, boolean hasRoom, boolean hasEnded) {
    hungUp |= hasEnded;
    if (hasBytes || hasEnded) {
      readable = true;
      events.onReadable();
    }
    if (!writable && (hasRoom || hasEnded)) {
      writable = true;
      events.onWritable();
    }
    onInterestChanged();
  }

  abstract IoOps interest();

  abstract void onInterestChanged();

  /** Returns how many bytes it has read, or -1 at the end. */
  abstract int receive(ByteBuffer into) throws IOException;

  /** On any thread. Leaves in the buffer what the kernel does not take. */
  abstract void send(ByteBuffer from) throws IOException;

  abstract void closeFile() throws IOException;

  /** Edge-triggered, so its interest never changes. */
  private static final class OnEpoll extends RawSocket implements EpollIoHandle {
    /** Half of the least time for which Linux delays an acknowledgement. */
    private static final long PROMPT_NANOS = 20 * Clock.MILLISECOND;

    private final Socket socket;
    private final EpollSocketChannelConfig options;

    /** A writer that sees an old value makes one needless system call. */
    private long receivedAt = System.nanoTime() - PROMPT_NANOS;

    OnEpoll(Socket socket, EpollSocketChannelConfig options) {
      this.options = options;
      this.socket = socket;
    }

    @Override
    public FileDescriptor fd() {
      return socket;
    }

    @Override
    public void handle(IoRegistration unused, IoEvent event) {
      EpollIoOps ready = ((EpollIoEvent) event).ops();
      onPolled(
          ready.contains(EpollIoOps.EPOLLIN),
          ready.contains(EpollIoOps.EPOLLOUT),
          ready.contains(EpollIoOps.EPOLLRDHUP) || ready.contains(EpollIoOps.EPOLLERR));
    }

    @Override
    IoOps interest() {
      return EpollIoOps.EPOLLIN
          .with(EpollIoOps.EPOLLOUT)
          .with(EpollIoOps.EPOLLRDHUP)
          .with(EpollIoOps.EPOLLET);
    }

    @Override
    void onInterestChanged() {}

    @Override
    int receive(ByteBuffer into) throws IOException {
      receivedAt = System.nanoTime();
      int count = socket.recv(into, into.position(), into.limit());
      into.position(into.position() + Math.max(0, count));
      return count;
    }

    @Override
    void send(ByteBuffer from) throws IOException {
      from.position(from.position() + socket.send(from, from.position(), from.limit()));
      if (System.nanoTime() - receivedAt >= PROMPT_NANOS) {
        keepDelayingAcknowledgements();
      }
    }

    /**
     * After one answer that took 40 ms, Linux would acknowledge the next request in a packet of its
     * own. See journal/relays.md.
     */
    private void keepDelayingAcknowledgements() throws IOException {
      try {
        options.setTcpQuickAck(false);
      } catch (ChannelException e) {
        throw new IOException(e);
      }
    }

    @Override
    void closeFile() throws IOException {
      socket.close();
    }
  }

  /** Level-triggered, so it asks only for what it does not know yet. */
  private static final class OnNio extends RawSocket implements NioIoHandle {
    private final SocketChannel socket;

    OnNio(SocketChannel socket) {
      this.socket = socket;
    }

    @Override
    public SelectableChannel selectableChannel() {
      return socket;
    }

    @Override
    public void handle(IoRegistration unused, IoEvent event) {
      NioIoOps ready = ((NioIoEvent) event).ops();
      onPolled(ready.contains(NioIoOps.READ), ready.contains(NioIoOps.WRITE), false);
    }

    @Override
    IoOps interest() {
      return (isReadable() ? NioIoOps.NONE : NioIoOps.READ)
          .with(isWritable() ? NioIoOps.NONE : NioIoOps.WRITE);
    }

    @Override
    void onInterestChanged() {
      registration.submit(interest());
    }

    @Override
    int receive(ByteBuffer into) throws IOException {
      return socket.read(into);
    }

    @Override
    void send(ByteBuffer from) throws IOException {
      socket.write(from);
    }

    @Override
    void closeFile() throws IOException {
      socket.close();
    }
  }
}
