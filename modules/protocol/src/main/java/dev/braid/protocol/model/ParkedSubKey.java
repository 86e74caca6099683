package dev.braid.protocol.model;

import dev.braid.protocol.codec.Since;
import java.util.List;

/**
 * A sub-key whose messages go to its group's dead-letter topic, and not to a worker. Its dead
 * letters are numbered from 0, through all the lanes that it passes.
 *
 * @param id never reused
 * @param offset its messages below this offset of the lane are in the dead-letter topic
 * @param letters how many dead letters have been acknowledged
 * @param replayed how many of them have since been handled, skipped or discarded
 * @param error why it was parked
 * @param history the stamps of its dead letters' messages, with the letters' numbers as offsets
 * @param releasedMillis its log's uptime when it was last released; or 0
 */
public record ParkedSubKey(
    long id,
    SubKey subKey,
    State state,
    long offset,
    long letters,
    long replayed,
    String error,
    @Since(5) List<HistoryStamp> history,
    @Since(5) long releasedMillis) {

  public ParkedSubKey(
      long id, SubKey subKey, State state, long offset, long letters, long replayed, String error) {
    this(id, subKey, state, offset, letters, replayed, error, List.of(), 0);
  }

  public enum State {
    PARKED,
    /** An operator has released it, and it waits for a slice of its own. */
    RELEASED,
    /** That slice delivers its dead letters, and nothing else. */
    REPLAYING
  }

  public ParkedSubKey withState(State value) {
    return new ParkedSubKey(
        id, subKey, value, offset, letters, replayed, error, history, releasedMillis);
  }

  public ParkedSubKey releasedAt(long uptimeMillis) {
    return new ParkedSubKey(
        id, subKey, State.RELEASED, offset, letters, replayed, error, history, uptimeMillis);
  }

  public ParkedSubKey withError(String value) {
    return new ParkedSubKey(
        id, subKey, state, offset, letters, replayed, value, history, releasedMillis);
  }

  public ParkedSubKey storedTo(long newOffset, long newLetters) {
    return new ParkedSubKey(
        id, subKey, state, newOffset, newLetters, replayed, error, history, releasedMillis);
  }

  /** Its next dead letters are of messages with this stamp. */
  public ParkedSubKey stamped(long stamp) {
    List<HistoryStamp> rows = HistoryStamps.with(history, letters, stamp);
    return new ParkedSubKey(
        id, subKey, state, offset, letters, replayed, error, rows, releasedMillis);
  }

  /** Never goes back, nor past the last dead letter. */
  public ParkedSubKey replayedTo(long count) {
    long next = Math.max(replayed, Math.min(count, letters));
    return new ParkedSubKey(
        id, subKey, state, offset, letters, next, error, history, releasedMillis);
  }
}
