package dev.braid.sim.fault;

/** What the {@link Nemesis} can do. */
public enum Fault {
  KILL,
  POWER_LOSS,
  /** Every node loses power within a few milliseconds. */
  BLACKOUT,
  /** A zone or several nodes lose power, and return one at a time. */
  OUTAGE,
  PAUSE,
  /** A restart that is asked for, so that the node can hand its work over. */
  RESTART,
  /** A node's wall clock is wrong by up to a month. */
  WRONG_CLOCK,
  ISOLATE,
  /** A node can send and not hear, or hear and not send. */
  ONE_WAY,
  /** Some nodes cannot reach some others, while the rest reach both. */
  PARTITION,
  /** Two nodes cannot reach each other. Everyone else reaches both. */
  BRIDGE,
  /** A node can dial the others, and nobody can dial it. */
  CLOSED_PORT,
  /** A node is added that nobody will ever be able to dial. The rest must do without it. */
  UNREACHABLE_NODE,
  /** The nodes reach a node, and no client does. */
  CLIENTS_CUT,
  /** Some of clients' frames stay in their sockets, while copies overtake them by other ways. */
  LATE_COPIES,
  RESET,
  BLACK_HOLE,
  /** What a node sends is delayed, or now and then lost and sent again. */
  SLOW_NETWORK,
  SLOW_DISK,
  FULL_DISK,
  FAILED_SYNC,
  DAMAGE,
  READ_ERROR,
  /** Closed segments go bad outside their messages, and peers answer the repairs late. */
  LATE_REPAIR,
  WIPE,
  ROLLBACK,
  /** Nodes start before their volumes are mounted, and later again with them. */
  UNMOUNT,
  /** A node goes for good, with its disk. */
  DESTROY,
  /** A second machine is given a node's ID, while the first may still be running. */
  REUSED_ID,
  /** The same, and the second machine starts on a copy of the first one's disk. */
  CLONED_DISK,
  /** A node returns for a while to a disk that was replaced, as another node's disk is wiped. */
  READMITTED_DISK,
  /** A destroyed node's address goes to a node of a new cluster. */
  REUSED_ADDRESS,
  /** A client is cut off, paused or reset. */
  CLIENT;

  /** Whether it is the failure of one node or link, under which promise 5 still holds. */
  boolean isSingle() {
    return switch (this) {
      case BLACKOUT, OUTAGE, PARTITION, SLOW_NETWORK, UNMOUNT, REUSED_ID, CLIENT -> false;
      case LATE_REPAIR, LATE_COPIES -> false; // They hold up all that follows on a connection.
      case CLONED_DISK, READMITTED_DISK -> false;
      default -> true;
    };
  }

  /** Whether promise 5 holds under it for those logs that keep a majority. */
  boolean isWide() {
    return this == OUTAGE || this == PARTITION || this == SLOW_NETWORK;
  }
}
