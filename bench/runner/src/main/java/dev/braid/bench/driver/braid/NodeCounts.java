package dev.braid.bench.driver.braid;

import dev.braid.protocol.model.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The sums of all nodes' counters, which go on rising when a node dies or starts again. */
final class NodeCounts {
  private final Map<Integer, Map<String, Long>> latest = new HashMap<>();
  private final Map<String, Long> sums = new TreeMap<>();

  synchronized void add(int node, List<NodeReport.Count> counts) {
    Map<String, Long> now =
        counts.stream().collect(Collectors.toMap(NodeReport.Count::name, NodeReport.Count::value));
    Map<String, Long> before = latest.getOrDefault(node, Map.of());
    boolean restarted =
        before.entrySet().stream()
            .anyMatch(it -> now.getOrDefault(it.getKey(), 0L) < it.getValue());
    now.forEach(
        (name, count) ->
            sums.merge(name, count - (restarted ? 0 : before.getOrDefault(name, 0L)), Long::sum));
    latest.put(node, now);
  }

  synchronized Map<String, Long> sums() {
    return new TreeMap<>(sums);
  }
}
