package dev.braid.broker.access;

import dev.braid.broker.cluster.Tenant;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.Optional;

/**
 * The far end of a tunnel. The near node checks its requests, but it takes a seat here too, and
 * they are held to this node's rules as well.
 */
final class TunnelAuthorizer implements Authorizer {
  private final RuleAuthorizer seated;
  private final Authorizer forwarded;

  TunnelAuthorizer(RuleAuthorizer seated, Authorizer forwarded) {
    this.forwarded = forwarded;
    this.seated = seated;
  }

  @Override
  public Optional<Problem> check(Request request) {
    return request instanceof Request.Call call
        ? seated.checkTunnelled(call)
        : forwarded.check(request);
  }

  @Override
  public Result censor(Result result) {
    return seated.censor(result);
  }

  @Override
  public String principal() {
    return seated.principal();
  }

  @Override
  public Tenant tenant() {
    return seated.tenant();
  }

  @Override
  public Tenant tenantOver(long lane) {
    return seated.tenantOver(lane);
  }

  @Override
  public void onClosed() {
    seated.onClosed();
  }
}
