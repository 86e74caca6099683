package dev.braid.protocol.port;

import dev.braid.protocol.codec.ByteWriter;
import java.util.Optional;

/** An ordered stream of frames in each direction, which may break at any point. */
public interface Connection {
  /** How often a listener hears of a frame that is slow in coming. */
  long RECEIVING_NANOS = 200 * Clock.MILLISECOND;

  /** Queues a frame, which must not be changed afterwards. Does nothing once closed. */
  void send(byte[] frame);

  /** The same, but the turn's other connections are written first. Hundreds take milliseconds. */
  default void sendLast(byte[] frame) {
    send(frame);
  }

  /**
   * As {@link #send}, but a real socket takes large arrays from where they are. So none that was
   * given to the writer may ever change.
   */
  default void sendInPlace(ByteWriter frame) {
    send(frame.finish());
  }

  /**
   * False while much is queued, for it or for all clients. A connection whose queue grows far past
   * that is closed.
   */
  boolean isWritable();

  /** What has been sent, and still takes memory here. That may outlast {@link #close}. */
  default long queuedBytes() {
    return 0;
  }

  /** Declares that a node is at the other end: its frames may be large, and must not wait. */
  void expedite();

  /** Names the client, so that its frames share the loop fairly with other principals' frames. */
  default void chargeTo(String principal) {}

  /**
   * Declares that it carries many clients' requests. Relays together are sure of half of their
   * principal's time, and do not take turns with each of its other clients.
   */
  default void markAsRelay() {}

  /**
   * Does work for its client in its principal's turn, and charges it for the time; or at once, if
   * it has no principal.
   */
  default void runInTurn(Runnable work) {
    work.run();
  }

  /** On an accepted connection, the name in the certificate that the other end has shown. */
  default Optional<String> certifiedName() {
    return Optional.empty();
  }

  /** The other end's port, above the last 32 bits of its IP address; or 0 if it has neither. */
  default long remoteEnd() {
    return 0;
  }

  /** Whether it was dialled with TLS, and is not waiting for the other end's TCP to answer. */
  default boolean isCostlyToReplace() {
    return false;
  }

  /** Why a connection that was dialled could not be made, once that is known. */
  default Optional<String> dialFailure() {
    return Optional.empty();
  }

  /**
   * Sends what is queued if it can, then closes. The listener hears of it later, as of any close.
   */
  void close();

  /** Never called from within a call to a {@link Connection} or {@link Network}. */
  interface Listener {
    void onFrame(Connection connection, byte[] frame);

    /** More of a frame has come, which began at least {@link #RECEIVING_NANOS} ago. */
    default void onReceiving(Connection connection) {}

    /** The other end announced a frame too large to take. Nothing more will be read. */
    default void onOversized(Connection connection, long bytes) {
      connection.close();
    }

    /** Whether a dial that keeps failing is worth a warning. */
    default boolean expectsAnAnswer() {
      return true;
    }

    /** Called once, last. */
    void onClosed(Connection connection);
  }
}
