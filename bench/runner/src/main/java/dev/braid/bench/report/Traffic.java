package dev.braid.bench.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.bench.history.Timeline;
import dev.braid.protocol.model.NodeReport;
import java.util.Map;

/** What the brokers counted, as fields of a report. */
final class Traffic {
  private static final String FRAMES = "frames.";

  private Traffic() {}

  /** Frames come most frequent first. */
  static void add(ObjectNode json, Timeline.Counts counts, long messages) {
    ObjectNode frames = json.putObject("frames");
    ObjectNode events = json.putObject("broker_events");
    long all = 0;
    for (Map.Entry<String, Long> it :
        counts.measured().entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .toList()
            .reversed()) {
      if (it.getKey().startsWith(FRAMES)) {
        frames.put(it.getKey().substring(FRAMES.length()), it.getValue());
        all += it.getValue();
      }
    }
    Report.put(json, "frames_per_message", all == 0 ? null : Report.ratio(all, (double) messages));
    counts.whole().entrySet().stream()
        .filter(it -> !it.getKey().startsWith(FRAMES))
        .filter(it -> !it.getKey().startsWith(NodeReport.Count.TRACES))
        .forEach(it -> events.put(it.getKey(), it.getValue()));
  }
}
