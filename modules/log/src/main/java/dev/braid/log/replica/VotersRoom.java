package dev.braid.log.replica;

/**
 * What a leader knows of the room on its voters' disks.
 *
 * @param quorumBytes the room on the two roomiest. If its own fills first, it hands the log over
 * @param mostQueuedBytes how much it may queue. If a voter is lost, the fullest must take all that
 */
public record VotersRoom(long quorumBytes, long mostQueuedBytes) {
  public static final VotersRoom UNKNOWN = new VotersRoom(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Of a log that refuses messages. What may borrow from its reserve has a bound of its own. */
  public static final VotersRoom NONE = new VotersRoom(0, Long.MAX_VALUE);
}
