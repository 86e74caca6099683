package dev.braid.protocol.model;

/**
 * A sub-key whose messages go to its group's dead-letter topic, and not to a worker. Its dead
 * letters are numbered from 0, through all the lanes that it passes.
 *
 * @param id never reused; with a dead letter's number, it makes that letter's message ID
 * @param offset its messages below this offset of the lane are in the dead-letter topic
 * @param letters how many dead letters have been acknowledged
 * @param replayed how many of them have since been handled, skipped or discarded
 * @param error why it was parked
 */
public record ParkedSubKey(
    long id, SubKey subKey, State state, long offset, long letters, long replayed, String error) {

  public enum State {
    PARKED,
    /** An operator has released it, and it waits for a slice of its own. */
    RELEASED,
    /** That slice delivers its dead letters, and nothing else. */
    REPLAYING
  }

  public ParkedSubKey withState(State value) {
    return new ParkedSubKey(id, subKey, value, offset, letters, replayed, error);
  }

  public ParkedSubKey withError(String value) {
    return new ParkedSubKey(id, subKey, state, offset, letters, replayed, value);
  }

  public ParkedSubKey storedTo(long newOffset, long newLetters) {
    return new ParkedSubKey(id, subKey, state, newOffset, newLetters, replayed, error);
  }

  /** Never goes back, nor past the last dead letter. */
  public ParkedSubKey replayedTo(long count) {
    long next = Math.max(replayed, Math.min(count, letters));
    return new ParkedSubKey(id, subKey, state, offset, letters, next, error);
  }
}
