package dev.braid.broker.access;

import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What one connection may do. The default methods allow anything, for a node with no access rules.
 */
public interface Authorizer {
  Authorizer FREE = new Authorizer() {};

  /** The reason to reject this hello, if any. */
  default Optional<Problem> greet(Request.Hello hello, Optional<String> certifiedName) {
    return Optional.empty();
  }

  /**
   * The reason to reject an encoded request by its header alone, without decoding its body, if any.
   */
  default Optional<Problem> checkHead(byte[] frame) {
    return Optional.empty();
  }

  /** The reason to reject a request whose header has passed {@link #checkHead}, if any. */
  default Optional<Problem> check(Request request) {
    return Optional.empty();
  }

  /**
   * Which encoded requests a relay may pass on without asking again, until the rules change. It is
   * immutable, since the relay runs on another thread.
   */
  default Predicate<byte[]> relayPermit() {
    return _ -> true;
  }

  /** The reason to close the connection now that the rules have changed, if any. */
  default Optional<Problem> revocation() {
    return Optional.empty();
  }

  /** Whether the client has sent so much that its connection should be closed. */
  default boolean isFlooding() {
    return false;
  }

  /** The part of a result that the principal may see. */
  default Result censor(Result result) {
    return result;
  }

  /** Empty for a node, or where anyone may do anything. */
  default String principal() {
    return "";
  }

  /**
   * The authorizer for a node's connection that becomes a tunnel; empty if the principal is at its
   * connection limit.
   */
  default Optional<Authorizer> forTunnelOf(String principal) {
    return Optional.of(FREE);
  }

  default void onClosed() {}
}
