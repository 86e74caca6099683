package dev.braid.log.replica;

/**
 * The life cycle of a {@link Replica}. Raft's own roles (follower, candidate and leader) are all
 * within {@link #JOINED}.
 *
 * <pre>
 *          ┌─▶ EMPTY ─────────────────┐
 * RECOVERING ─▶ WAITING ─▶ JOINED ────┤ a snapshot is installed, damage is found,
 *     ▲            └───────────────▶──┤ or the disk is no longer trusted
 *     └───────────────────────────────┘
 *
 * WAITING, JOINED ─▶ STOPPING          any ─▶ CLOSED
 * </pre>
 */
enum ReplicaState {
  /** It is reading or replacing its files, and answers no peer. */
  RECOVERING,

  /** It has no usable log. It fetches one from a peer, or bootstraps a new one. */
  EMPTY,

  /** It has a log, and stays out of Raft until its {@link RestartCheck} ends. */
  WAITING,

  /** It takes part in Raft, but votes for no log that is behind what its peers reported. */
  JOINED,

  /** It has a {@linkplain RestartTickets restart ticket}, so its log must not change again. */
  STOPPING,

  CLOSED;

  boolean hasLog() {
    return this == WAITING || this == JOINED;
  }

  /** Whether it knows what is on its disk. */
  boolean isRecovered() {
    return this == EMPTY || hasLog();
  }

  boolean mayBecome(ReplicaState next) {
    return switch (next) {
      case RECOVERING -> isRecovered();
      case EMPTY, WAITING -> this == RECOVERING;
      case JOINED -> this == WAITING;
      case STOPPING -> hasLog();
      case CLOSED -> true;
    };
  }
}
