package dev.braid.broker.access;

/** The far end of a tunnel. The near node checks its requests, but it takes a seat here too. */
final class TunnelledPass implements Pass {
  private final AccessControl access;
  private AccessControl.Share share;

  TunnelledPass(AccessControl access, AccessControl.Share share) {
    this.access = access;
    this.share = share;
  }

  @Override
  public void onClosed() {
    if (share != null) {
      access.unseat(share);
      share = null;
    }
  }
}
