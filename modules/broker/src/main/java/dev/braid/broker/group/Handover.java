package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.lane.Slice;
import java.util.List;

/**
 * How far a slice has got in changing hands.
 *
 * <pre>
 * ACTIVE ◀─recall──▶ RECALLING ──onReturn──▶ RETURNED
 *    any of these ──onReplaced──▶ REPLACED;  ACTIVE ──onReturn──▶ RETURNED
 * </pre>
 */
final class Handover {
  private enum State {
    ACTIVE,

    /** It has been asked back. Its worker is still leased it, and sent pages, until it answers. */
    RECALLING,

    RETURNED,

    /** Its successors have been proposed, or its group has been dropped. */
    REPLACED
  }

  private State state = State.ACTIVE;

  /** The slices that are to replace it, whose offsets are yet to be known. Empty while active. */
  private List<Slice> successors = List.of();

  boolean isActive() {
    return state == State.ACTIVE;
  }

  boolean isRecalling() {
    return state == State.RECALLING;
  }

  boolean isReturned() {
    return state == State.RETURNED;
  }

  boolean isReplaced() {
    return state == State.REPLACED;
  }

  List<Slice> successors() {
    return successors;
  }

  void recall(List<Slice> next) {
    check(successors.isEmpty() && state != State.REPLACED, "a slice is recalled once");
    successors = next;
    state = state == State.ACTIVE ? State.RECALLING : state;
  }

  void cancelRecall() {
    state = State.ACTIVE;
    successors = List.of();
  }

  void onReturned() {
    state = State.RETURNED;
  }

  void onReplaced() {
    state = State.REPLACED;
  }
}
