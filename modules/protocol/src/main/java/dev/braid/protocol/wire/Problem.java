package dev.braid.protocol.wire;

import dev.braid.api.BraidException;
import dev.braid.api.ErrorCode;

/** Why a request was not carried out. */
public record Problem(ErrorCode code, String message) {
  /** How the message begins when a handshake has failed, so that the node never saw a request. */
  public static final String TLS_FAILED = "TLS with ";

  public BraidException toException() {
    return new BraidException(code, message);
  }
}
