package dev.braid.client.core.worker;

/**
 * Fails a call whose handler can take no more, as when its program has died or been killed. The
 * worker returns its slices, and takes no others.
 */
public final class HandlerEndedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  /** If so the call counts as one that has timed out, and otherwise as one that was never made. */
  public final boolean isCallAtFault;

  public HandlerEndedException(String why, boolean isCallAtFault) {
    super(why);
    this.isCallAtFault = isCallAtFault;
  }
}
