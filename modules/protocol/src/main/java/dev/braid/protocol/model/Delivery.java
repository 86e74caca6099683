package dev.braid.protocol.model;

/**
 * A message as it was stored: at an offset of a lane, at a time on the clock of that lane's log.
 *
 * @param attempt 1, plus the number of times that a handler has failed on this message alone. A
 *     failed batch of several messages counts against none of them. The count follows a stuck
 *     message from worker to worker, but may fall after a crash
 */
public record Delivery(
    MessageId id, Message message, long lane, long offset, long timeMillis, int attempt) {

  /**
   * The lane of a dead letter that is being replayed. Its offset counts its sub-key's dead letters.
   */
  public static final long REPLAYED = 0;

  /** A first attempt. */
  public Delivery(MessageId id, Message message, long lane, long offset, long timeMillis) {
    this(id, message, lane, offset, timeMillis, 1);
  }

  public Delivery afterFailures(int count) {
    return new Delivery(id, message, lane, offset, timeMillis, attempt + count);
  }
}
