package dev.braid.client;

import dev.braid.protocol.wire.Problem;

/** An operation that the cluster refused, or did not answer in time. */
public final class BraidException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Problem.Code code;

  public BraidException(Problem problem) {
    super(problem.message());
    this.code = problem.code();
  }

  public Problem.Code code() {
    return code;
  }
}
