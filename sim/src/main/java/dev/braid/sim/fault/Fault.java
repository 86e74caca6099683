package dev.braid.sim.fault;

/** What the {@link Nemesis} can do. */
public enum Fault {
  KILL,
  POWER_LOSS,
  /** Every node loses power within a few milliseconds. */
  BLACKOUT,
  PAUSE,
  /** A restart that is asked for, so that the node can hand its work over. */
  RESTART,
  ISOLATE,
  /** A node can send and not hear, or hear and not send. */
  ONE_WAY,
  /** Some nodes cannot reach some others, while the rest reach both. */
  PARTITION,
  RESET,
  BLACK_HOLE,
  /** What a node sends is delayed, or now and then lost and sent again. */
  SLOW_NETWORK,
  SLOW_DISK,
  FULL_DISK,
  FAILED_SYNC,
  DAMAGE,
  WIPE,
  ROLLBACK,
  /** A node goes for good, with its disk. */
  DESTROY,
  /** A client is cut off, paused or reset. */
  CLIENT
}
