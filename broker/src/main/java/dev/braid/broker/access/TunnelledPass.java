package dev.braid.broker.access;

/** The far end of a tunnel. The near node checks its requests, but it takes a seat here too. */
final class TunnelledPass implements Pass {
  private final AccessControl access;
  private final String principal;
  private AccessControl.Share share;

  TunnelledPass(AccessControl access, String principal, AccessControl.Share share) {
    this.access = access;
    this.principal = principal;
    this.share = share;
  }

  @Override
  public String principal() {
    return principal;
  }

  @Override
  public void onClosed() {
    if (share != null) {
      access.unseat(share);
      share = null;
    }
  }
}
