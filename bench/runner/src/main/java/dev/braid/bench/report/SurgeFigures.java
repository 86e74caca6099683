package dev.braid.bench.report;

import dev.braid.bench.check.KeyClass;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.workload.Workload.Surge;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How one surge went, so that a run's last sale can be compared with its first. A figure that does
 * not apply is null.
 *
 * @param splitAfterSeconds from the start of the ramp to the first split of a lane with its key
 * @param hotP99Millis the hot keys' delivery p99, in the surge's worst second
 * @param quietP99Millis the other keys' p99, in the surge's worst second
 */
record SurgeFigures(
    Surge surge,
    Double splitAfterSeconds,
    double recoveredSeconds,
    Double hotP99Millis,
    Double quietP99Millis) {

  static List<SurgeFigures> of(Timeline timeline, Windows windows) {
    Map<Integer, Double> hot = windows.p99BySecond(KeyClass.HOT, true);
    Map<Integer, Double> quiet = windows.quietP99BySecond();
    return timeline.workload().surges().stream()
        .map(
            surge -> {
              int key = timeline.workload().hotKeys().indexOf(surge.key());
              return new SurgeFigures(
                  surge,
                  splitAfterSeconds(
                      surge, Span.ofKey(timeline.keys().get(key)), timeline.lineage()),
                  windows.recoverySeconds(surge, key),
                  worstDuring(surge, hot),
                  worstDuring(surge, quiet));
            })
        .toList();
  }

  private static Double splitAfterSeconds(Surge surge, Span key, Lineage lineage) {
    Map<Long, Lineage.Lane> lanes = lineage.byId();
    return lineage.seals().stream()
        .filter(Lineage.Seal::isSplit)
        .filter(
            seal ->
                seal.parents().stream()
                    .map(lanes::get)
                    .filter(Objects::nonNull)
                    .anyMatch(parent -> parent.range().overlaps(key)))
        .map(seal -> Time.seconds(seal.at()))
        .filter(at -> at >= surge.atSeconds() && at < surge.endSeconds())
        .map(at -> at - surge.atSeconds())
        .findFirst()
        .orElse(null);
  }

  private static Double worstDuring(Surge surge, Map<Integer, Double> bySecond) {
    return bySecond.entrySet().stream()
        .filter(it -> it.getKey() + 1 > surge.atSeconds() && it.getKey() < surge.endSeconds())
        .map(Map.Entry::getValue)
        .max(Double::compare)
        .orElse(null);
  }
}
