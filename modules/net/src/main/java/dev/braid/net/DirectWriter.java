package dev.braid.net;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Writes small frames straight to a socket, bypassing Netty's pipeline. Each thread has one. With
 * thousands of sockets, each of the dozen objects in a channel's pipeline is a cache miss, and TLS
 * adds a dozen more.
 */
final class DirectWriter {
  private static final int BYTES = 64 << 10;

  /**
   * Well within one TLS record. At worst, this much waits where {@link SlowClients} cannot see it.
   */
  private static final int TLS_BYTES = 4 << 10;

  private final ByteBuffer clear = ByteBuffer.allocateDirect(BYTES);
  private final ByteBuffer encrypted = ByteBuffer.allocateDirect(BYTES);

  /** A socket to write to. The engine, TLS context and outbound buffer are null without TLS. */
  static final class Target {
    private final Socket socket;
    private final @Nullable SSLEngine engine;
    private final @Nullable ChannelHandlerContext tls;
    private final @Nullable ChannelOutboundBuffer unsent;

    /**
     * The pipeline's pending writes, from all of the socket's writers. A direct write must not
     * overtake them.
     */
    int writesInPipeline;

    private Target(
        Socket socket,
        @Nullable SSLEngine engine,
        @Nullable ChannelHandlerContext tls,
        @Nullable ChannelOutboundBuffer unsent) {
      this.socket = socket;
      this.engine = engine;
      this.tls = tls;
      this.unsent = unsent;
    }
  }

  /** Null if the channel cannot be written to directly. */
  static @Nullable Target to(Channel channel) {
    if (!(channel instanceof UnixChannel unix && unix.fd() instanceof Socket socket)) {
      return null;
    }
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    if (tls == null) {
      return new Target(socket, null, null, null);
    }
    SSLEngine engine = ((SslHandler) tls.handler()).engine();
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null ? null : new Target(socket, engine, tls, unsent);
  }

  /**
   * Returns how many bytes were written, possibly none. Call only on the channel's own thread,
   * which alone closes the socket, and only while its pipeline holds no earlier frame.
   */
  int write(Target directTarget, List<byte[]> frames, int size) {
    boolean isPlain = directTarget.engine == null;
    if (size > (isPlain ? BYTES : TLS_BYTES) || !directTarget.socket.isOpen()) {
      return 0;
    }
    clear.clear();
    for (byte[] frame : frames) {
      clear.putInt(frame.length).put(frame);
    }
    clear.flip();
    return isPlain ? send(directTarget.socket, clear) : encryptAndSend(directTarget);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends in a close, which is watched.
  private int encryptAndSend(Target directTarget) {
    if (requireNonNull(directTarget.unsent).totalPendingWriteBytes() > 0) {
      return 0; // TLS records must be sent in order.
    }
    try {
      requireNonNull(directTarget.engine).wrap(clear, encrypted.clear());
    } catch (SSLException broken) {
      return 0;
    }
    int sent = send(directTarget.socket, encrypted.flip());
    if (sent < encrypted.limit()) {
      ChannelHandlerContext tls = requireNonNull(directTarget.tls);
      ByteBuf rest = tls.alloc().directBuffer(encrypted.limit() - sent);
      tls.writeAndFlush(rest.writeBytes(encrypted.position(sent)));
    }
    return clear.position();
  }

  private static int send(Socket socket, ByteBuffer bytes) {
    try {
      return socket.send(bytes, 0, bytes.limit());
    } catch (IOException broken) {
      return 0; // The pipeline will find it broken too, and close it.
    }
  }
}
