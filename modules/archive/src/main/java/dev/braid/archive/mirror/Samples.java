package dev.braid.archive.mirror;

import dev.braid.history.Offsets;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.LogState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Where each of a standby's lanes ended in earlier rounds, and how much of the source it then had.
 * Old ones are joined, so that neighbours are about a sixteenth of their age apart.
 */
final class Samples {
  private static final int KEPT_AT_EACH_SPACING = 32;

  /** The lane's messages from the last sample's end to this one's are all below these offsets. */
  record Sample(long number, long end, List<Offsets.Row> copied) {}

  private final Map<Long, List<Sample>> byLane = new HashMap<>();
  private final Map<Integer, Set<LogState.Copied>> lastByLog = new HashMap<>();

  void add(Survey standby) {
    byLane.keySet().removeIf(standby::isRetired);
    standby
        .answers()
        .forEach(
            (log, state) -> {
              Set<LogState.Copied> last = lastByLog.getOrDefault(log, Set.of());
              var raised = state.copied().stream().filter(it -> !last.contains(it)).toList();
              state.lanes().forEach(lane -> add(lane, raised));
              lastByLog.put(log, new HashSet<>(state.copied()));
            });
  }

  /** Every new message has raised a watermark, unless the lane has been promoted. */
  private void add(LaneState lane, List<LogState.Copied> raised) {
    List<Sample> samples = byLane.computeIfAbsent(lane.lane(), _ -> new ArrayList<>());
    if (!lane.isStandby() || lane.end() <= (samples.isEmpty() ? 0 : samples.getLast().end)) {
      return;
    }
    List<Offsets.Row> copied =
        raised.stream()
            .filter(it -> it.range().overlaps(lane.range()))
            .map(
                it -> new Offsets.Row(it.source(), it.range().intersect(lane.range()), it.offset()))
            .toList();
    long number = samples.isEmpty() ? 1 : samples.getLast().number + 1;
    samples.add(new Sample(number, lane.end(), copied));
    for (int i = samples.size() - 2; i >= 0; i--) {
      long old = samples.get(i).number;
      if (number - old >= KEPT_AT_EACH_SPACING * Long.lowestOneBit(old)) {
        Offsets both = Offsets.of(samples.remove(i).copied);
        Sample next = samples.get(i);
        both.raise(next.copied);
        samples.set(i, new Sample(next.number, next.end, both.rows()));
      }
    }
  }

  /** Oldest first. */
  List<Sample> of(long lane) {
    return byLane.get(lane);
  }
}
