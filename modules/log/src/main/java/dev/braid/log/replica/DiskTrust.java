package dev.braid.log.replica;

import dev.braid.log.store.Tail;

/**
 * What is known about whether a replica's disk still holds all that the replica acknowledged.
 *
 * <pre>
 * VOUCHED ◀─▶ UNVERIFIED ─▶ LOST ─▶ RESTORED ─▶ UNVERIFIED
 * </pre>
 *
 * Any state can become LOST. A marker file keeps that state across restarts.
 */
final class DiskTrust {
  private enum State {
    /** No loss is known, though the disk may be an old copy. */
    UNVERIFIED,
    /** An operator or a setting says that it is not an old copy. */
    VOUCHED,
    /** It was found empty, damaged or superseded, and has not caught up. No vouch counts. */
    LOST,
    /** It has caught up, and the marker is being deleted. */
    RESTORED
  }

  private final ReplicaFolder folder;
  private State state;

  DiskTrust(ReplicaFolder folder, boolean vouched) {
    this.folder = folder;
    this.state = vouched ? State.VOUCHED : State.UNVERIFIED;
  }

  void vouch() {
    state = state == State.UNVERIFIED ? State.VOUCHED : state;
  }

  /** A vouch covers one restart check, so it is returned only once. */
  boolean takeVouch() {
    boolean vouched = state == State.VOUCHED;
    state = vouched ? State.UNVERIFIED : state;
    return vouched;
  }

  void onLoss() {
    state = State.LOST;
  }

  boolean isLost() {
    return state == State.LOST;
  }

  /** Whether a restart now could find the marker. */
  boolean isMarked() {
    return state == State.LOST || state == State.RESTORED;
  }

  /** Call before the files are tidied or replaced, after which nothing else would show a loss. */
  void persist() {
    if (isLost()) {
      folder.noteLoss();
    }
  }

  void onCaughtUp(Tail tail) {
    if (isLost()) {
      state = State.RESTORED;
      tail.whenDurable(
          () -> folder.forgetLoss(() -> state = isLost() ? State.LOST : State.UNVERIFIED));
    }
  }
}
