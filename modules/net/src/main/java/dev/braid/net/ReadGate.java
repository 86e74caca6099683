package dev.braid.net;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Decides, before each read of an accepted socket, whether its principal has room for the bytes.
 * Pausing a socket after the read would be too late: thousands of them can be ready at once.
 *
 * <p>Netty cannot cancel a read that it has begun, so a socket that must wait is read for one byte,
 * and then paused. Owned by whichever thread has the socket.
 */
final class ReadGate extends DefaultMaxMessagesRecvByteBufAllocator {
  /** Finishing a frame may take the rest of a TLS record, which should not come in tiny reads. */
  private static final int MIN_FINISHING_BYTES = 4 << 10;

  private final Channel socket;

  /** Both null unless the socket is on an I/O thread. */
  private @Nullable PrincipalSockets principal;

  private @Nullable FrameReader reader;

  /** The number of the half-read frame that has been charged in full, and may be finished. */
  private long admittedFrame = -1;

  /** Null unless it is paused. */
  private @Nullable ChannelHandler readBlocker;

  ReadGate(Channel socket) {
    this.socket = socket;
    maxMessagesPerRead(Transport.READS_PER_TURN);
  }

  static ReadGate of(Channel socket) {
    return socket.config().getRecvByteBufAllocator();
  }

  void chargeTo(@Nullable PrincipalSockets principal, @Nullable FrameReader reader) {
    this.principal = principal;
    this.reader = reader;
  }

  /** The socket is being stopped for another reason, and may then move to another thread. */
  void cancelResume() {
    unblock();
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
    if (principal == null || reader == null) {
      return Transport.READ_BYTES;
    } else if (readBlocker != null) {
      // Netty drains a socket whose peer has closed it, paused or not.
      throw new UncheckedIOException(new IOException("closed with requests unread"));
    } else if (principal.mayRead()) {
      admittedFrame = reader.allocateInFull() ? reader.frames() : admittedFrame;
      return Transport.READ_BYTES;
    } else if (admittedFrame == reader.frames()) {
      // Finish the frame, or half-read frames could hold all the memory and deadlock.
      return Math.max(MIN_FINISHING_BYTES, Math.min(reader.missingBytes(), Transport.READ_BYTES));
    }
    pause();
    return 1;
  }

  private void pause() {
    readBlocker = new ReadBlocker();
    socket.pipeline().addFirst(readBlocker);
    socket.config().setAutoRead(false);
    requireNonNull(principal).onPaused(this);
  }

  void resume() {
    if (unblock()) {
      socket.config().setAutoRead(true);
      socket.read();
    }
  }

  private boolean unblock() {
    boolean blocked = readBlocker != null && socket.pipeline().context(readBlocker) != null;
    if (blocked) {
      socket.pipeline().remove(readBlocker);
    }
    readBlocker = null;
    return blocked;
  }

  /** TLS asks for another read whenever it has half a record, even of a socket that is paused. */
  private static final class ReadBlocker extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {}
  }
}
