package dev.braid.net;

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

/**
 * One thread's way of writing small frames straight to a socket. With thousands of sockets, each of
 * the dozen objects in a channel's pipeline is a cache miss, and TLS adds a dozen more.
 */
final class DirectWriter {
  private static final int BYTES = 64 << 10;

  /**
   * Well within one TLS record. At worst, this much waits where {@link SlowClients} cannot see it.
   */
  private static final int TLS_BYTES = 4 << 10;

  private final ByteBuffer clear = ByteBuffer.allocateDirect(BYTES);
  private final ByteBuffer encrypted = ByteBuffer.allocateDirect(BYTES);

  /** Where it writes to. The last three are null without TLS. */
  record Target(
      Socket socket, SSLEngine engine, ChannelHandlerContext tls, ChannelOutboundBuffer unsent) {}

  /** Null if the channel cannot be written to directly. */
  static Target to(Channel channel) {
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
   * Returns how many bytes it took, which may be none. Only on the channel's own thread, which
   * alone closes the socket, and only while its pipeline holds no earlier frame.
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
    if (directTarget.unsent.totalPendingWriteBytes() > 0) {
      return 0; // Records must leave in the order in which they were made.
    }
    try {
      directTarget.engine.wrap(clear, encrypted.clear());
    } catch (SSLException broken) {
      return 0;
    }
    int sent = send(directTarget.socket, encrypted.flip());
    if (sent < encrypted.limit()) {
      ByteBuf rest = directTarget.tls.alloc().directBuffer(encrypted.limit() - sent);
      directTarget.tls.writeAndFlush(rest.writeBytes(encrypted.position(sent)));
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
