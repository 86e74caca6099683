package dev.braid.archive.mirror;

import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.StandbyWrite.Reached;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/**
 * Works out how far one group may be moved in one lane of a standby. It passes only messages that
 * the group has handled at the source.
 */
final class Placement {
  private static final int MOST_SLICES = 256;
  private static final long HELD = 1;

  /**
   * Messages of the standby, of which the group has handled all but those that are also among the
   * owed.
   *
   * @param owed of the source
   */
  record Doubt(int group, Span standby, List<Span> owed) {}

  private final LaneState lane;
  private final LaneState.OfGroup cursor;
  private final SourceProgress progress;
  private final List<Samples.Sample> samples;
  private final Offsets placed = new Offsets();

  /** Moves each position up to the first sample of which the group is owed something there. */
  Placement(LaneState lane, LaneState.OfGroup cursor, SourceProgress progress, Samples all) {
    this.lane = lane;
    this.cursor = cursor;
    this.progress = progress;
    this.samples = all.of(lane.lane());
    cursor.slices().forEach(it -> placed.raise(lane.lane(), it.range(), it.offset()));
    long lowest = lowest();
    Offsets held = parkedIn(lane.range());
    for (Samples.Sample sample : samples) {
      if (sample.end() > lowest && held.lowest(lane.lane(), lane.range()) != HELD) {
        progress.owedOf(sample.copied()).forEach(it -> held.raise(lane.lane(), it.range(), HELD));
        raise(lane.range(), held, sample.end());
      }
    }
  }

  private Offsets parkedIn(Range range) {
    Offsets held = new Offsets();
    progress.parkedIn(range).forEach(it -> held.raise(lane.lane(), it, HELD));
    return held;
  }

  private void raise(Range range, Offsets held, long offset) {
    held.rowsIn(lane.lane(), range).stream()
        .filter(it -> it.offset() != HELD)
        .forEach(it -> placed.raise(lane.lane(), it.range(), offset));
  }

  /** For each range, what lies between where the group is placed and the next sample. */
  List<Doubt> doubts() {
    List<Doubt> doubts = new ArrayList<>();
    for (Offsets.Row row : placed.rowsIn(lane.lane(), lane.range())) {
      samples.stream()
          .filter(it -> it.end() > row.offset())
          .findFirst()
          .ifPresent(next -> addDoubts(row, next, doubts));
    }
    return doubts;
  }

  private void addDoubts(Offsets.Row row, Samples.Sample next, List<Doubt> doubts) {
    List<Span> owed = progress.owedOf(next.copied());
    TreeSet<Long> ends = new TreeSet<>(List.of(row.range().end()));
    owed.forEach(it -> ends.addAll(List.of(it.range().start(), it.range().end())));
    long start = row.range().start();
    for (long end : ends.subSet(start, false, row.range().end(), true)) {
      Range piece = new Range(start, end);
      doubts.add(
          new Doubt(
              cursor.group(),
              new Span(lane.lane(), piece, row.offset(), next.end()),
              owed.stream()
                  .filter(it -> it.range().overlaps(piece))
                  .map(it -> new Span(it.lane(), piece, it.from(), it.to()))
                  .toList()));
      start = end;
    }
  }

  /** None of the doubt's messages below this offset is owed. */
  void settle(Doubt doubt, long offset) {
    raise(doubt.standby().range(), parkedIn(doubt.standby().range()), offset);
  }

  long lowest() {
    return placed.lowest(lane.lane(), lane.range());
  }

  /** Empty if the group is there already. */
  Optional<StandbyWrite.Handled> write() {
    List<Offsets.Row> rows = placed.rowsIn(lane.lane(), lane.range());
    List<Reached> slices =
        rows.stream()
            .gather(Gatherers.windowFixed(Math.ceilDiv(rows.size(), MOST_SLICES)))
            .map(it -> new Range(it.getFirst().range().start(), it.getLast().range().end()))
            .map(it -> new Reached(it, placed.lowest(lane.lane(), it)))
            .toList();
    return Optional.of(new StandbyWrite.Handled(lane.lane(), cursor.group(), slices))
        .filter(_ -> !slices.equals(cursor.slices()));
  }
}
