package dev.braid.bench.report;

import static dev.braid.protocol.model.NodeReport.Count.TRACES;
import static dev.braid.protocol.model.NodeReport.Count.TRACE_MILLIS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.protocol.model.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where the brokers' sampled messages spent their time, in a whole run and at its worst. */
final class Stages {
  private static final int WORST_SECONDS = 3;

  /** A worker reports a message's handling this much later, at most. */
  private static final long REPORT_NANOS = 50 * Time.MILLISECOND;

  private Stages() {}

  /** Adds the worst seconds of these keys, the worst first. */
  static void add(
      ArrayNode rows, String keys, Map<Integer, Double> p99BySecond, List<Timeline.Rise> traces) {
    p99BySecond.entrySet().stream()
        .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
        .limit(WORST_SECONDS)
        .forEach(
            second -> {
              ObjectNode row = rows.addObject().put("keys", keys).put("at_s", second.getKey());
              Report.put(row, "p99_ms", second.getValue());
              double from = Time.ofSeconds(second.getKey());
              double to = from + Time.SECOND + second.getValue() * Time.MILLISECOND + REPORT_NANOS;
              addBuckets(row.putArray("traced"), keys, sum(traces, from, to));
            });
  }

  /** Adds these keys' warm-up, and the rest of their load. */
  static void addPeriods(ArrayNode rows, String keys, Timeline timeline) {
    List<Timeline.Rise> traces = timeline.counts().traces();
    double start = -Time.ofSeconds(timeline.workload().warmupSeconds());
    double end = Time.ofSeconds(timeline.workload().durationSeconds());
    ObjectNode warmUp = rows.addObject().put("keys", keys).put("period", "warm-up");
    addBuckets(warmUp.putArray("traced"), keys, sum(traces, start, 0));
    ObjectNode rest = rows.addObject().put("keys", keys).put("period", "run");
    addBuckets(rest.putArray("traced"), keys, sum(traces, 0, end));
  }

  /** Messages are counted as they finish, so this takes in some that were sent in other seconds. */
  private static Map<String, Long> sum(List<Timeline.Rise> traces, double from, double to) {
    Map<String, Long> sums = new HashMap<>();
    traces.stream()
        .filter(rise -> rise.to() > from && rise.from() < to)
        .forEach(rise -> rise.counts().forEach((name, by) -> sums.merge(name, by, Long::sum)));
    return sums;
  }

  private static void addBuckets(ArrayNode buckets, String keys, Map<String, Long> sums) {
    for (int millis : TRACE_MILLIS.reversed()) {
      String prefix = TRACES + keys + "." + millis + ".";
      long count = sums.getOrDefault(prefix + "count", 0L);
      if (count > 0) {
        ObjectNode bucket = buckets.addObject().put("from_ms", millis).put("count", count);
        for (Stage stage : Stage.values()) {
          double sum = sums.getOrDefault(prefix + stage.label(), 0L) / 1e3;
          Report.put(bucket, stage.label() + "_ms", sum / count);
        }
      }
    }
  }
}
