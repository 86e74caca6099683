package dev.braid.broker.access;

import org.jspecify.annotations.Nullable;

/**
 * Authorizes the far end of a tunnel. The forwarding node checks the requests, but the tunnel
 * counts against the principal's connection limit here too.
 */
final class TunnelAuthorizer implements Authorizer {
  private final AccessControl access;
  private AccessControl.@Nullable Share share;

  TunnelAuthorizer(AccessControl access, AccessControl.Share share) {
    this.access = access;
    this.share = share;
  }

  @Override
  public void onClosed() {
    if (share != null) {
      access.releaseConnection(share);
      share = null;
    }
  }
}
