package dev.braid.api;

/** An operation that the cluster refused, or did not answer in time. */
public final class BraidException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public BraidException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }
}
