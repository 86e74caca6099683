package dev.braid.net;

/** One socket's part in a {@link ReadAhead}. */
final class Read implements IoThreads.Job {
  private final ReadAhead owner;
  private final NettyConnection connection;
  private final SocketStream stream;
  private Throwable failure;
  private int chargedBytes;

  /** On the loop, which does not read that stream again until {@link #finish}. */
  Read(ReadAhead owner, NettyConnection connection, SocketStream stream) {
    this.owner = owner;
    this.connection = connection;
    this.stream = stream;
    stream.beginReadAhead();
    charge(ReadAhead.SOCKET_BYTES);
  }

  @Override
  public void run(SocketStream.Buffers buffers) {
    try {
      stream.readAhead(buffers, ReadAhead.SOCKET_BYTES);
    } catch (RuntimeException | OutOfMemoryError thrown) {
      failure = thrown;
    }
  }

  /** A failure closes the connection, so that no later frame follows the gap. */
  @Override
  public void finish() {
    stream.finishReadAhead();
    charge(Math.min(chargedBytes, stream.unreadBytes()));
    if (failure == null) {
      connection.onReadAhead();
    } else {
      connection.fail(failure);
    }
  }

  /** The loop has come to its bytes, or never will. */
  void release() {
    charge(0);
  }

  private void charge(int bytes) {
    owner.charge(bytes - chargedBytes);
    chargedBytes = bytes;
  }
}
