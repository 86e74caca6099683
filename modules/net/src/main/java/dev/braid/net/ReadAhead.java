package dev.braid.net;

import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;

/**
 * Has {@link IoThreads} receive and decrypt clients' small packets for a loaded loop, which would
 * spend a third of a sale on that. The bytes then wait for their principal's turn as they would
 * have in the kernel, and no socket is read again before it.
 */
final class ReadAhead {
  /** A client that sends more at once costs little for each byte, and is read by the loop. */
  static final int SOCKET_BYTES = 4 << 10;

  /** Past this the loop reads for itself, so a principal that fills it shuts nobody out. */
  private static final long NODE_BYTES = 4 << 20;

  /** A batch leaves when it is full, or after so long. */
  private static final long GATHER_NANOS = Clock.MILLISECOND;

  private final IoThreads threads;
  private final BufferLimits limits;

  /** Null if there is none. */
  private List<IoThreads.Job> gathering;

  private long heldBytes;

  ReadAhead(IoThreads threads, BufferLimits limits) {
    this.threads = threads;
    this.limits = limits;
  }

  /** Counts what has been read ahead, or may be; negative as the loop takes it. */
  void charge(long bytes) {
    heldBytes += bytes;
  }

  /** Null if the loop is to read it. */
  Read begin(NettyConnection connection, SocketStream stream, NettyLoop loop) {
    if (!loop.isLoaded()
        || heldBytes >= limits.of(NODE_BYTES)
        || !stream.mayReadAhead(SOCKET_BYTES)) {
      return null;
    } else if (gathering == null) {
      gathering = new ArrayList<>(IoThreads.BATCH_SOCKETS);
      loop.schedule(GATHER_NANOS, new Departure(this, gathering, loop));
    }
    Read read = new Read(this, connection, stream);
    gathering.add(read);
    if (gathering.size() == IoThreads.BATCH_SOCKETS) {
      submit(loop);
    }
    return read;
  }

  private void submit(NettyLoop loop) {
    List<IoThreads.Job> batch = gathering;
    gathering = null;
    threads.submit(batch, loop, true);
  }

  private record Departure(ReadAhead owner, Object batch, NettyLoop loop) implements Runnable {
    @Override
    public void run() {
      if (owner.gathering == batch) {
        owner.submit(loop);
      }
    }
  }
}
