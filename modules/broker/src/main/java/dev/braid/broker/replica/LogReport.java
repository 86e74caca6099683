package dev.braid.broker.replica;

import dev.braid.protocol.model.NodeReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Some logs' part of a {@link NodeReport}. */
public record LogReport(
    List<NodeReport.OfReplica> replicas,
    List<NodeReport.OfLane> lanes,
    List<NodeReport.OfQuota> quotas,
    List<NodeReport.OfWorker> workers,
    List<NodeReport.Count> counts,
    List<NodeReport.Notice> notices) {
  static LogReport join(List<LogReport> all) {
    Map<String, Long> counts = new TreeMap<>();
    all.forEach(its -> its.counts.forEach(it -> counts.merge(it.name(), it.value(), Long::sum)));
    return new LogReport(
        LogLoops.join(all, LogReport::replicas).stream()
            .sorted(Comparator.comparingInt(NodeReport.OfReplica::log))
            .toList(),
        LogLoops.join(all, LogReport::lanes),
        LogLoops.join(all, LogReport::quotas),
        LogLoops.join(all, LogReport::workers),
        counts.entrySet().stream()
            .map(it -> new NodeReport.Count(it.getKey(), it.getValue()))
            .toList(),
        LogLoops.join(all, LogReport::notices));
  }
}
