package dev.braid.protocol.port;

import java.util.Optional;

/** An ordered stream of frames in each direction, which may break at any point. */
public interface Connection {
  /** Queues a frame, which must not be changed afterwards. Does nothing once closed. */
  void send(byte[] frame);

  /**
   * Backpressure: false while too much is queued for this connection or for its principal. A
   * connection whose queue grows far past that limit is closed.
   */
  boolean isWritable();

  /** Declares that a node is at the other end: its frames may be large, and must not wait. */
  void expedite();

  /** From now on, its frames take that principal's share of the loop and of the memory budget. */
  default void chargeTo(MemoryAccount principal) {}

  /** Empty unless this is an accepted connection that one of the node's I/O threads reads. */
  default Optional<IoSide> ioSide() {
    return Optional.empty();
  }

  /** On an accepted connection, the name in the certificate that the other end has presented. */
  default Optional<String> certifiedName() {
    return Optional.empty();
  }

  /**
   * Sends what is queued if possible, then closes. The listener is notified later, as for any
   * close.
   */
  void close();

  /** Never called from within a call to a {@link Connection} or {@link Network}. */
  interface Listener {
    void onFrame(Connection connection, byte[] frame);

    /** The other end announced a frame over the size limit. Nothing more will be read. */
    default void onOversized(Connection connection, long bytes) {
      connection.close();
    }

    /** Called once, last. */
    void onClosed(Connection connection);
  }
}
