package dev.braid.log;

import dev.braid.protocol.model.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts how often a node takes each of its rarer branches. Metrics show them, and the simulator
 * proves that it reaches them.
 */
public final class Marks {
  private final Map<String, Long> counts = new TreeMap<>();

  public void hit(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  public List<NodeReport.Count> counts() {
    return counts.entrySet().stream()
        .map(it -> new NodeReport.Count(it.getKey(), it.getValue()))
        .toList();
  }
}
