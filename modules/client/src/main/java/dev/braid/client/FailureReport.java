package dev.braid.client;

import dev.braid.protocol.model.SubKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * The failures of one sub-key, while their callbacks run. Guarded by the producer's lock.
 *
 * <p>Those callbacks may be about to resend them all, and another thread's send would be refused
 * for coming between. It cannot wait either, since it may be in a callback itself, or hold a lock
 * that they need. So it is <i>held</i> until they have run: paused, like a failed send, but
 * unanswered.
 */
final class FailureReport {
  /** Less some that have been reported. */
  private final ArrayDeque<PendingSend> unreported = new ArrayDeque<>();

  /** By the counters of their IDs. They take room in the buffer. */
  private final TreeMap<Long, PendingSend> held = new TreeMap<>();

  /** Null between reports. */
  private SubKey subKey;

  /** Null unless other threads' sends are to be held. */
  private Thread reporter;

  /** The sub-key was resumed while a send was held, which may know nothing of the gap. */
  private boolean heldAcrossAGap;

  void begin(SubKey failed, List<PendingSend> sends) {
    unreported.addAll(sends);
    subKey = failed;
    reporter = Thread.currentThread();
  }

  boolean isUnderWay() {
    return subKey != null;
  }

  /** Whether a send by this thread that finds its sub-key paused is to be held. */
  boolean holds(SubKey paused) {
    return reporter != null
        && paused.equals(subKey)
        && (reporter != Thread.currentThread() || !held.isEmpty());
  }

  void hold(PendingSend pending) {
    held.put(pending.counter, pending);
  }

  /** In the order of their sends. */
  List<PendingSend> held() {
    return List.copyOf(held.values());
  }

  boolean mayAdmitHeld() {
    return !heldAcrossAGap;
  }

  boolean hasHeld() {
    return !held.isEmpty();
  }

  /** The held sends that could not be admitted are reported next, and no more are held. */
  void stopHolding(List<PendingSend> refused) {
    unreported.clear();
    unreported.addAll(refused);
    held.clear();
    heldAcrossAGap = false;
    reporter = null;
  }

  void end() {
    stopHolding(List.of());
    subKey = null;
  }

  /** Must come before a reported send gets a new future. */
  void forgetReported() {
    while (!unreported.isEmpty() && unreported.peek().future.isDone()) {
      unreported.remove();
    }
  }

  /** The sends whose futures it may have yet to complete. */
  List<PendingSend> unanswered() {
    forgetReported();
    List<PendingSend> sends = new ArrayList<>(unreported);
    sends.addAll(held.values());
    return sends;
  }

  /** Gives up a sub-key's failures, but for those that the application has not heard of. */
  void resume(PausedSubKeys paused, SubKey resumed) {
    forgetReported();
    if (!unreported.isEmpty() && resumed.equals(subKey)) {
      long last = unreported.getLast().counter;
      paused.resume(resumed, unreported.peek().counter, last + 1);
    } else {
      paused.resume(resumed, 0, 0);
    }
    if (resumed.equals(subKey) && hasHeld()) {
      heldAcrossAGap = true;
      // The first keeps the sub-key paused. The rest are awaited again when they are refused.
      paused.onFailed(resumed, held.firstKey());
    }
  }
}
