package dev.braid.protocol.model;

import java.util.Locale;

/** Where a message spends its time, from its send until it has been handled. */
public enum Stage {
  /** Until the attempt that was saved left: lingering, windows, refusals and retries. */
  PRODUCER,
  /**
   * Until its leader read it, which a busy one does late. It includes the difference between the
   * two machines' clocks.
   */
  NETWORK,
  /** In a relay's queue. */
  RELAY,
  /** Until it was put in an entry. */
  QUEUE,
  /** Until that entry was committed. */
  COMMIT,
  /** Until it was sent to a worker: waiting for parents, a worker, credit or a backlog. */
  GATE,
  /** Until the handler had returned. It too includes a difference between clocks. */
  WORKER;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
