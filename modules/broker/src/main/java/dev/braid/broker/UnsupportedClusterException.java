package dev.braid.broker;

import dev.braid.protocol.Limits;

/** The cluster has been upgraded to a format that this release does not know. */
public final class UnsupportedClusterException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public UnsupportedClusterException(int format) {
    super(
        "the cluster has been upgraded to format "
            + format
            + ", and this release knows only formats up to "
            + Limits.PROTOCOL_VERSION);
  }
}
