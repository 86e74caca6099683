package dev.braid.protocol.port;

import java.util.function.Predicate;

/**
 * An accepted connection, as seen from the I/O thread that reads it. A state machine on that thread
 * can handle some of its frames without the node's loop. Only {@link #host} may be called from
 * another thread.
 */
public interface IoSide {
  /** The I/O thread's host, which all of that thread's connections share. */
  Host host();

  /** As {@link Connection#send}, in no particular order with what the node's loop sends. */
  void send(byte[] frame);

  /** Each later frame goes to the handler first, and on to the listener if it returns false. */
  void intercept(Predicate<byte[]> handler);
}
