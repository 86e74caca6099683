package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;

/**
 * Asks, before each read of an accepted socket, whether there is room for its bytes. Pausing a
 * socket after its read is too late when hundreds are ready at once.
 *
 * <p>Netty cannot cancel a read that it has begun, so a socket that must wait is read for one byte,
 * and then paused. Owned by whichever thread has the socket.
 */
final class ReadGate extends DefaultMaxMessagesRecvByteBufAllocator {
  /** Netty drains a socket whose peer has closed it, paused or not. So many reads mean that. */
  private static final int MOST_READS_WHILE_SHUT = 16;

  private final Channel socket;
  private BooleanSupplier hasRoom = () -> true;
  private Runnable onShut = () -> {};

  /** Null unless it is shut. */
  private ChannelHandler blocker;

  private int readsWhileShut;

  ReadGate(Channel socket) {
    this.socket = socket;
    maxMessagesPerRead(Transport.READS_PER_TURN);
  }

  static ReadGate of(Channel socket) {
    return socket.config().getRecvByteBufAllocator();
  }

  void guard(BooleanSupplier room, Runnable whenShut) {
    hasRoom = room;
    onShut = whenShut;
  }

  boolean isShut() {
    return blocker != null;
  }

  /** The caller then starts the socket's reads again. */
  void open() {
    if (blocker != null && socket.pipeline().context(blocker) != null) {
      socket.pipeline().remove(blocker);
    }
    blocker = null;
  }

  @Override
  @SuppressWarnings("deprecation") // It is the only way to make a handle.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return nextReadBytes();
      }
    };
  }

  private int nextReadBytes() {
    if (isShut()) {
      if (++readsWhileShut > MOST_READS_WHILE_SHUT) {
        throw new UncheckedIOException(new IOException("closed with requests unread"));
      }
    } else if (hasRoom.getAsBoolean()) {
      return Transport.READ_BYTES;
    } else {
      readsWhileShut = 0;
      blocker = new ReadBlocker();
      socket.pipeline().addFirst(blocker);
      socket.config().setAutoRead(false);
      onShut.run();
    }
    return 1;
  }

  /** TLS asks for another read whenever it has half a record, even of a socket that is paused. */
  private static final class ReadBlocker extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {}
  }
}
