package dev.braid.protocol.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

  /** The error of a message that its leader blames for the loss of several workers. */
  public static final String CRASH = "crash: workers keep dying while they have this message";

  /** The name of an exception's class, in any client's language. A number is no part of one. */
  private static final Pattern KIND =
      Pattern.compile("(?![^:]*\\d{4})(?:[A-Za-z_][\\w.$]*(?=:)|[\\w.$]*(?:Exception|Error)$)");

  public Failure {
    error = error.length() > ERROR_CHARS ? error.substring(0, ERROR_CHARS) : error;
  }

  /** The class that an error begins with; or {@code error}, if it is only text. */
  public static String kindOf(String error) {
    Matcher kind = KIND.matcher(error);
    return kind.lookingAt() ? kind.group() : "error";
  }

  /** For logs, and for those who may not consume: an error's text may quote a message. */
  public static String withoutText(String error) {
    return error.isEmpty() || error.equals(TIMEOUT) || error.equals(CRASH)
        ? error
        : kindOf(error) + ": (text withheld)";
  }

  public Failure withoutText() {
    return new Failure(offset, id, subKey, attempts, countedAttempts, withoutText(error));
  }
}
