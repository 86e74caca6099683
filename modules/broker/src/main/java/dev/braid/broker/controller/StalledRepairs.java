package dev.braid.broker.controller;

import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The new replicas that report no progress, as when their disk is full or their leader cannot reach
 * them. This is soft state: a new controller rebuilds it from heartbeats.
 */
final class StalledRepairs {
  /**
   * A node that stalled is avoided this long, or a log could alternate between two that cannot take
   * it.
   */
  private static final long AVOID_NANOS = 300 * Clock.SECOND;

  private record Attempt(int log, int node) {}

  private final Map<Integer, List<Integer>> logsByNode = new HashMap<>();
  private final Map<Attempt, Long> stalledAt = new HashMap<>();

  void onReport(int node, List<Integer> logs, long now) {
    logsByNode.put(node, logs);
    logs.forEach(log -> stalledAt.put(new Attempt(log, node), now));
    stalledAt.values().removeIf(at -> now - at > AVOID_NANOS);
  }

  boolean isStalled(int log, int node) {
    return logsByNode.getOrDefault(node, List.of()).contains(log);
  }

  boolean hasStalledLately(int log, int node) {
    return stalledAt.containsKey(new Attempt(log, node));
  }
}
