package dev.braid.protocol.port;

/** The processes that have run as one node, as far as its machine and its disk show them. */
public interface Processes {
  /** This one's number, which is not 0, and which no other has. */
  long own();

  /** The same, for a peer that will name it. Only such a process is remembered. */
  long offer();

  /** Only with proof. A copy of a disk shows nothing of a process that was running on it. */
  boolean hasEnded(long process);
}
