package dev.braid.net;

import dev.braid.protocol.port.Connection;

/** Hears of an accepted socket on the loop that has it, and has a say in how that works it. */
interface AcceptedListener extends Connection.Listener {
  /** False if it is not to be read in this turn. It may then have left for another loop. */
  boolean beforeRead();

  /** All of it has been read. False if it is to stay open, for the replies to that. */
  default boolean beforeHangUp() {
    return true;
  }

  /** What it has queued may have changed. */
  default void onWritten() {}
}
