package dev.braid.net;

import dev.braid.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;

/** The frames that wait on one connection. However many there are, they take one system call. */
final class Write implements IoThreads.Job {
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
    bytes += Integer.BYTES + frame.size();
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

  @Override
  public void run(SocketStream.Buffers buffers) {
    try {
      stream.write(frames, buffers);
    } catch (SSLException | RuntimeException | OutOfMemoryError thrown) {
      failure = thrown;
    }
    frames.clear();
  }

  /** A failure closes the connection, so that no later frame follows the gap. */
  @Override
  public void finish() {
    stream.finishWrite();
    connection.onWritten(bytes, failure);
  }
}
