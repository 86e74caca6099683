package dev.braid.net;

import dev.braid.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;

/** The frames that wait on one connection. However many there are, they take one system call. */
final class Write {
  private final NettyConnection connection;
  private final List<ByteWriter> frames = new ArrayList<>(2);
  private long bytes;
  private SocketStream stream;
  private Throwable failure;

  Write(NettyConnection connection) {
    this.connection = connection;
  }

  /** Returns the bytes that this adds. */
  int add(ByteWriter frame) {
    frames.add(frame);
    bytes += bytesOf(frame);
    return bytesOf(frame);
  }

  /** With its length. */
  static int bytesOf(ByteWriter frame) {
    return Integer.BYTES + frame.size();
  }

  long bytes() {
    return bytes;
  }

  /** On the loop, which does not write to that stream again until {@link #finish}. */
  Write begin(SocketStream to) {
    stream = to;
    stream.beginWrite();
    return this;
  }

  /** On any thread, with that thread's buffers. */
  void run(SocketStream.Buffers buffers) {
    try {
      stream.write(frames, buffers);
    } catch (SSLException | RuntimeException | OutOfMemoryError thrown) {
      failure = thrown;
    }
    frames.clear();
  }

  /** On the loop. A failure closes the connection, so that no later frame follows the gap. */
  void finish() {
    stream.finishWrite();
    connection.onWritten(bytes, failure);
  }
}
