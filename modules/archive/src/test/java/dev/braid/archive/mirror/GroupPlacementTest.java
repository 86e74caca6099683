package dev.braid.archive.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.history.Offsets;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.LogState;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.StandbyWrite.Reached;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two source lanes are copied into one lane of a standby. The copiers and a group each move through
 * eight ranges at their own speeds. A source lane's message N is in its range N modulo 4.
 */
class GroupPlacementTest {
  private static final GroupInfo GROUP = new GroupInfo(2, 1, "ledger", GroupSettings.DEFAULT);
  private static final List<Long> SOURCES = List.of(10_001L, 20_001L);
  private static final long STANDBY = 30_001;

  private record Copy(int part, long offset) {}

  private final List<Copy> stored = new ArrayList<>();
  private final Offsets copied = new Offsets();
  private final Offsets handled = new Offsets();
  private final Offsets placed = new Offsets();
  private Samples samples = new Samples();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aGroupPassesOnlyWhatItHasHandledAndAStuckRangeHoldsOnlyItself(int seed) {
    Random random = new Random(seed);
    int stuck = random.nextInt(8);
    for (int round = 0; round < 300; round++) {
      random.ints(4, 0, 8).forEach(part -> copy(part, random.nextInt(20)));
      for (int part : random.ints(3, 0, 8).filter(it -> it != stuck).toArray()) {
        handled.raise(sourceOf(part), rangeOf(part), at(handled, part) + random.nextInt(16));
      }
      samples = round == 100 ? new Samples() : samples;
      track();
    }
    assertThat(placed.rowsIn(STANDBY, Range.ALL)).anyMatch(it -> it.offset() > stored.size() / 2);

    for (int part = 0; part < 8; part++) {
      handled.raise(sourceOf(part), rangeOf(part), part == stuck ? 0 : at(copied, part));
    }
    track();
    assertThat(placed.rowsIn(STANDBY, Range.ALL))
        .filteredOn(it -> it.offset() < stored.size())
        .extracting(Offsets.Row::range)
        .containsExactly(rangeOf(stuck));
  }

  private void copy(int part, int offsets) {
    long from = at(copied, part);
    for (long offset = from; offset < from + offsets; offset++) {
      if (offset % 4 == part % 4) {
        stored.add(new Copy(part, offset));
      }
    }
    copied.raise(sourceOf(part), rangeOf(part), from + offsets);
  }

  private void track() {
    LaneState lane = lane(STANDBY, stored.size(), placed);
    List<LogState.Copied> marks =
        copied.rows().stream()
            .map(it -> new LogState.Copied(it.lane(), it.range(), it.offset()))
            .toList();
    samples.add(survey(new LogState(List.of(lane), marks)));
    Survey source =
        survey(
            new LogState(
                SOURCES.stream().map(it -> lane(it, Long.MAX_VALUE, handled)).toList(), List.of()));
    SourceProgress progress = SourceProgress.of(GROUP, source, source).orElseThrow();
    new Placement(lane, lane.groups().getFirst(), progress, samples)
        .write()
        .ifPresent(
            write -> write.slices().forEach(it -> placed.raise(STANDBY, it.range(), it.offset())));
    for (int offset = 0; offset < stored.size(); offset++) {
      Copy copy = stored.get(offset);
      if (copy.offset >= at(handled, copy.part)) {
        assertThat(placed.at(STANDBY, rangeOf(copy.part).start())).isLessThanOrEqualTo(offset);
      }
    }
  }

  private static Survey survey(LogState log) {
    return Survey.of(List.of(Map.entry(1, Optional.of(log))));
  }

  private static LaneState lane(long id, long end, Offsets progress) {
    List<Reached> slices =
        progress.rowsIn(id, Range.ALL).stream()
            .map(it -> new Reached(it.range(), it.offset()))
            .toList();
    var cursor = new LaneState.OfGroup(GROUP.id(), slices, List.of(), false);
    return new LaneState(id, Range.ALL, 0, end, id == STANDBY, 0, List.of(cursor));
  }

  private static long at(Offsets offsets, int part) {
    return offsets.at(sourceOf(part), rangeOf(part).start());
  }

  private static long sourceOf(int part) {
    return SOURCES.get(part / 4);
  }

  private static Range rangeOf(int part) {
    return Range.ALL.part(part, 8);
  }
}
