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
    /** An operator or a setting has confirmed (vouched) that the disk is not an old copy. */
    VOUCHED,
    /**
     * The disk was found empty, damaged or superseded, and has not caught up. Vouching is ignored.
     */
    LOST,
    /** The replica has caught up, and the loss marker is being deleted. */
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

  /** Consumes the confirmation, which is valid for only one restart check. */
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

  /** Whether a restart now could find the loss marker. */
  boolean isMarked() {
    return state == State.LOST || state == State.RESTORED;
  }

  /**
   * Writes the loss marker if needed. Call before files are cleaned up or replaced, which erases
   * the evidence of a loss.
   */
  void persist() {
    if (isLost()) {
      folder.writeLossMarker();
    }
  }

  void onCaughtUp(Tail tail, RestartCheck check) {
    if (isLost()) {
      tail.setEpochs(tail.epochs().merge(check.ownEpoch()));
      state = State.RESTORED;
      tail.whenDurable(
          () -> folder.deleteLossMarker(() -> state = isLost() ? State.LOST : State.UNVERIFIED));
    }
  }
}
