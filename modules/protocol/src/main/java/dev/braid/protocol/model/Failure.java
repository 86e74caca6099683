package dev.braid.protocol.model;

/**
 * A message on which a worker's handler throws.
 *
 * @param attempts how often it has failed, on this worker and on earlier ones
 * @param countedAttempts how many of the last attempts under this grant, in a row, ended in a
 *     {@link PoisonMessageException}
 * @param error the last exception's class and message
 */
public record Failure(
    long offset, MessageId id, SubKey subKey, int attempts, int countedAttempts, String error) {
  /** A longer error is cut to this. */
  public static final int ERROR_CHARS = 300;

  /** The error of a call that has outlasted the handler timeout. */
  public static final String TIMEOUT = "timeout: the handler has not returned";

  public Failure {
    error = error.length() > ERROR_CHARS ? error.substring(0, ERROR_CHARS) : error;
  }
}
