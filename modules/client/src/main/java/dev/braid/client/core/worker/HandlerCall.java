package dev.braid.client.core.worker;

import dev.braid.api.Delivery;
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
  final List<PendingMessage> messages = new ArrayList<>();

  State state = State.FREE;
  long beganAt;
  long timesOutAt;

  /** Its place among the worker's calls, and that of the latest to have succeeded when it began. */
  long number;

  /** The latest call that had succeeded as this one began; or 0 if most calls were failing. */
  long latestSuccess;

  HandlerCall() {}

  public int size() {
    return messages.size();
  }

  public Delivery delivery(int index) {
    return messages.get(index).delivery;
  }

  /** A new list, which the handler may keep or change. */
  public List<Delivery> deliveries() {
    List<Delivery> deliveries = new ArrayList<>(size());
    for (int i = 0; i < size(); i++) {
      deliveries.add(delivery(i));
    }
    return deliveries;
  }

  /**
   * Whether its leases still hold, and it has not timed out, which returns its slices. A call that
   * has waited for a thread must ask again.
   */
  public boolean isLeased(long now) {
    return now < leasedUntil();
  }

  /** When {@link #isLeased} ends, unless its leases are renewed. */
  public long leasedUntil() {
    long until = timesOutAt;
    for (int i = 0; i < size(); i++) {
      until = Math.min(until, messages.get(i).slice.leaseUntil);
    }
    return until;
  }
}
