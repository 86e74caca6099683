package dev.braid.log.replica;

import dev.braid.log.store.Tail;
import java.util.List;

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

  /** The nodes that were said, with the last vouch, to have stopped. */
  private List<Integer> stopped = List.of();

  DiskTrust(ReplicaFolder folder, boolean vouched) {
    this.folder = folder;
    this.state = vouched ? State.VOUCHED : State.UNVERIFIED;
  }

  void vouch(List<Integer> stoppedNodes) {
    stopped = stoppedNodes;
    state = state == State.UNVERIFIED ? State.VOUCHED : state;
  }

  boolean isVouched() {
    return state == State.VOUCHED;
  }

  boolean isSaidToHaveStopped(int node) {
    return isVouched() && stopped.contains(node);
  }

  /** A vouch covers one restart check. */
  void endVouch() {
    state = isVouched() ? State.UNVERIFIED : state;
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
