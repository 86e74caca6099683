package dev.braid.gateway.kafka;

import dev.braid.gateway.Caller;

/** A connection or a group: whatever calls the cluster for a principal, and pays for that. */
interface Asker {
  Caller caller();

  /** Until it closes; or if negative, releases. */
  void charge(long bytes);

  boolean isClosed();

  /** Tells the operator why a request was refused. */
  void report(String code, String reason);

  /** Closes it, so that its clients try again elsewhere. */
  void refuse(String reason);
}
