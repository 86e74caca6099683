package dev.braid.protocol.model;

import dev.braid.api.MessageId;

/**
 * A message on which a worker's handler throws.
 *
 * @param attempts how often the message has failed, on this worker and on earlier ones
 * @param countedAttempts the retries under this grant that failed although another message had
 *     succeeded since the previous attempt, so that an outage cannot explain them
 * @param error the last exception's class and message
 */
public record Failure(
    long offset, MessageId id, SubKey subKey, int attempts, int countedAttempts, String error) {
  /** A longer error is truncated to this length. */
  public static final int ERROR_CHARS = 300;

  /** The error of a call that has outlasted the handler timeout. */
  public static final String TIMEOUT = "timeout: the handler has not returned";

  public Failure {
    error = error.length() > ERROR_CHARS ? error.substring(0, ERROR_CHARS) : error;
  }
}
