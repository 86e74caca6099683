package dev.braid.protocol.model;

/**
 * A message as it was stored: at an offset of a lane, at a time on the clock of that lane's log.
 *
 * @param timeMillis the time of day, since 1970, by the nodes' clocks. It goes back only if they
 *     do, by over 30 days
 * @param attempt 1, plus the number of times that a handler has failed on this message alone. A
 *     failed batch of several messages counts against none of them. The count follows a stuck
 *     message from worker to worker, but may fall after a crash
 * @param logTimeMillis a time that never goes back for a sub-key, in any lane and whatever the
 *     clocks do. It equals {@code timeMillis} until that goes back, and then leaps ahead, to the
 *     next {@link Era}. Messages that are saved together share it
 */
public record Delivery(
    MessageId id,
    Message message,
    long lane,
    long offset,
    long timeMillis,
    int attempt,
    long logTimeMillis) {

  /**
   * The lane of a dead letter that is being replayed. Its offset counts its sub-key's dead letters.
   */
  public static final long REPLAYED = 0;

  public Delivery afterFailures(int count) {
    return new Delivery(id, message, lane, offset, timeMillis, attempt + count, logTimeMillis);
  }
}
