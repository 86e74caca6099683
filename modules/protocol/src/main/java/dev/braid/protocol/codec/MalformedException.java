package dev.braid.protocol.codec;

import org.jspecify.annotations.Nullable;

/** Bytes that are not what their reader expected. The only exception that a decoder may throw. */
public sealed class MalformedException extends RuntimeException permits UnknownFormatException {
  private static final long serialVersionUID = 1;

  public MalformedException(@Nullable String message) {
    super(message);
  }
}
