package dev.braid.broker.access;

import dev.braid.protocol.wire.Problem;
import java.util.Optional;

/** The two ways in which an {@link Authorizer} says no. */
final class Objections {
  private Objections() {}

  static Optional<Problem> deny(String why) {
    return Optional.of(new Problem(Problem.Code.DENIED, why));
  }

  /** The client tries again. */
  static Optional<Problem> defer(String why) {
    return Optional.of(new Problem(Problem.Code.UNAVAILABLE, why));
  }
}
