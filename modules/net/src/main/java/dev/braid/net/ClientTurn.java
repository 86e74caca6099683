package dev.braid.net;

/** What waits for its principal's turn: a socket, or the frames that a front has read from one. */
interface ClientTurn {
  void read();

  /** By {@link System#nanoTime}. */
  long queuedAt();
}
