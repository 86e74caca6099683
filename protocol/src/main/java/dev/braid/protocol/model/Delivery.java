package dev.braid.protocol.model;

/**
 * A message as it was stored: at an offset of a lane, at a time on the clock of that lane's log.
 *
 * @param attempt 1, plus the number of times that this worker's handler has failed on this message
 *     alone. A failed batch of several messages counts against none of them
 */
public record Delivery(
    MessageId id, Message message, long lane, long offset, long timeMillis, int attempt) {

  /** A first attempt. */
  public Delivery(MessageId id, Message message, long lane, long offset, long timeMillis) {
    this(id, message, lane, offset, timeMillis, 1);
  }

  public Delivery nextAttempt() {
    return new Delivery(id, message, lane, offset, timeMillis, attempt + 1);
  }
}
