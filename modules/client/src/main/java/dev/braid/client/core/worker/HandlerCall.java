package dev.braid.client.core.worker;

import dev.braid.protocol.model.Delivery;
import java.util.ArrayList;
import java.util.List;

/**
 * One call of the handler, from {@link Inbox#begin} until it is ended there. The object is then
 * reused, so its caller must not keep it.
 */
public final class HandlerCall {
  enum State {
    FREE,
    RUNNING,

    /** It is taking far longer than usual. */
    SLOW,

    /** Its slices no longer wait for it. It keeps its place among the concurrent calls. */
    TIMED_OUT
  }

  /** Those with one sub-key are in offset order. */
  final List<Pending> messages = new ArrayList<>();

  State state = State.FREE;
  long beganAt;
  long timesOutAt;

  /** Whether its caller will not ask for its messages again. */
  boolean isCopied;

  /** Whether it has one message, which has failed alone before. */
  boolean isRetry;

  HandlerCall() {}

  public int size() {
    return messages.size();
  }

  /**
   * Decodes it anew, so that whatever the handler does to it, a retry has the bytes that were
   * stored. That includes the hash for its ID, so ask once.
   */
  public Delivery delivery(int index) {
    return messages.get(index).decode();
  }

  /** A new list, which the handler may keep or change. */
  public List<Delivery> deliveries() {
    List<Delivery> deliveries = new ArrayList<>(size());
    for (int i = 0; i < size(); i++) {
      deliveries.add(delivery(i));
    }
    return deliveries;
  }

  /** When {@link #isLeased} ends, unless its leases are renewed. */
  public long leasedUntil() {
    long until = timesOutAt;
    for (int i = 0; i < size(); i++) {
      until = Math.min(until, messages.get(i).slice.leaseUntil);
    }
    return until;
  }

  boolean hasStoppingSlice() {
    for (int i = 0; i < size(); i++) {
      if (messages.get(i).slice.state() == HeldSlice.State.STOPPING) {
        return true;
      }
    }
    return false;
  }

  /** Whether its leases still hold, and it has not timed out, which returns its slices. */
  boolean isLeased(long now) {
    return now < leasedUntil();
  }
}
