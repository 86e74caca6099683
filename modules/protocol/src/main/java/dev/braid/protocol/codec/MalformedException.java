package dev.braid.protocol.codec;

/** Bytes that are not what their reader expected. The only exception that a decoder may throw. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }
}
