package dev.braid.audit.drive;

/** An application that repeats its failed sends. One thread drives it. */
interface Sender {
  /** Sends whatever it owes of the first {@code due} messages. */
  void sendUpTo(long due);

  void abort();
}
