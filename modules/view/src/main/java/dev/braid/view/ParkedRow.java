package dev.braid.view;

import dev.braid.protocol.model.ParkedSubKey;
import java.util.List;

/**
 * A sub-key whose messages go to its group's dead-letter topic.
 *
 * @param firstLetter the number of the first dead letter that a release would replay
 * @param letters how many it would replay
 */
public record ParkedRow(
    long id,
    String key,
    String subKey,
    long lane,
    ParkedSubKey.State state,
    long firstLetter,
    long letters,
    String error) {

  static ParkedRow of(long lane, ParkedSubKey parked) {
    return new ParkedRow(
        parked.id(),
        parked.subKey().key(),
        parked.subKey().subKey(),
        lane,
        parked.state(),
        parked.replayed(),
        parked.letters() - parked.replayed(),
        parked.error());
  }

  static String table(List<ParkedRow> rows) {
    return new Table<>(rows)
        .left("PARKED KEY", ParkedRow::key)
        .left("SUB-KEY", ParkedRow::subKey)
        .right("LANE", ParkedRow::lane)
        .left("STATE", row -> Units.word(row.state))
        .right("DEAD LETTERS", ParkedRow::letters)
        .left("ERROR", ParkedRow::error)
        .toString();
  }
}
