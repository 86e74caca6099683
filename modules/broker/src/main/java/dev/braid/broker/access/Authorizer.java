package dev.braid.broker.access;

import dev.braid.broker.cluster.Tenant;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.Optional;

/** What one connection may do. Its defaults are for a node without credentials: anything. */
public interface Authorizer {
  Authorizer FREE = new Authorizer() {};

  /** Why this hello is not welcome, if it is not. */
  default Optional<Problem> greet(Request.Hello hello, Optional<String> certifiedName) {
    return Optional.empty();
  }

  /** Whether its hello lacked only a seat, and may be an operator's. */
  default boolean mayTakeSpareSeat() {
    return false;
  }

  /** One of those that are kept for operators. False if there is none left. */
  default boolean takeSpareSeat() {
    return false;
  }

  /** Why this request may not be carried out, if it may not. */
  default Optional<Problem> check(Request request) {
    return Optional.empty();
  }

  /** What a producer is told, of appends in which {@link #check} has just found this problem. */
  default Refusal refusalFor(Problem problem) {
    return problem.code() == Problem.Code.UNAVAILABLE
        ? new Refusal.Busy(problem.message())
        : new Refusal.Rejected(problem);
  }

  /** Why its hello would no longer be welcome, now that the rules have changed. */
  default Optional<Problem> revocation() {
    return Optional.empty();
  }

  /** Whether it has sent so much that it should be closed. */
  default boolean isFlooding() {
    return false;
  }

  /** As much of a result as it may see. */
  default Result censor(Result result) {
    return result;
  }

  /** Empty for a node, or where anyone may do anything. */
  default String principal() {
    return "";
  }

  default Tenant tenant() {
    return Tenant.UNLIMITED;
  }

  /** Whose room the children of a lane would take. */
  default Tenant tenantOver(long lane) {
    return tenant();
  }

  /** What replaces a node's pass when it carries a tunnel; empty if the principal has no seat. */
  default Optional<Authorizer> forTunnelOf(String principal) {
    return Optional.of(FREE);
  }

  default void onClosed() {}
}
