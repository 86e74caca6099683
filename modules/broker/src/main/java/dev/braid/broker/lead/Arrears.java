package dev.braid.broker.lead;

/**
 * What a group has left unread in one lane, and why. Copying dead letters is the cluster's work, so
 * a parked sub-key's messages are no part of it.
 *
 * @param offset its workers are owed nothing below this
 * @param heldUptimeMillis when a message was found to wait in a hold; or {@link Long#MAX_VALUE}
 */
public record Arrears(long offset, long heldUptimeMillis, Cause cause) {
  public enum Cause {
    /** Nothing but the group keeps it from reading on. */
    GROUP,
    /** The lane is sealed, and its children wait for a dead letter on which the group fails. */
    FAILING_REPLAY,
    /** Its workers wait for the lane's parents, whose logs know whose fault that is. */
    PARENTS,
    /** It waits for another log: to learn of a seek, or to store or read dead letters. */
    CLUSTER
  }

  public boolean isWaiting() {
    return cause == Cause.PARENTS || cause == Cause.CLUSTER;
  }
}
