package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One thread's way of writing small frames straight to a plain socket. With thousands of sockets,
 * each of the dozen objects in a channel's pipeline is a cache miss.
 */
final class Shortcut {
  private static final int BYTES = 64 << 10;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BYTES);

  /** Null if the channel has no shortcut. */
  static Socket to(Channel channel) {
    return channel instanceof UnixChannel unix
            && unix.fd() instanceof Socket socket
            && channel.pipeline().get(SslHandler.class) == null
        ? socket
        : null;
  }

  /**
   * Returns how many bytes the kernel took, which may be none. Only on the channel's own thread,
   * which alone closes the socket, and only while its pipeline holds no earlier write.
   */
  int write(Socket socket, List<byte[]> frames, int size) {
    if (size > BYTES || !socket.isOpen()) {
      return 0;
    }
    buffer.clear();
    for (byte[] frame : frames) {
      buffer.putInt(frame.length).put(frame);
    }
    try {
      return socket.send(buffer, 0, size);
    } catch (IOException broken) {
      return 0; // The pipeline will find it broken too, and close it.
    }
  }
}
