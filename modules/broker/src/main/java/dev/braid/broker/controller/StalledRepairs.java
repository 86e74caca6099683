package dev.braid.broker.controller;

import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The replicas that say they are getting nowhere, as when their disk is full or hangs, or a new
 * one's leader cannot reach it. Only heard, and never committed: a new controller soon hears it
 * again.
 */
final class StalledRepairs {
  /** Without this, a log could pass back and forth between two nodes that cannot take it. */
  private static final long AVOID_NANOS = 300 * Clock.SECOND;

  private record Attempt(int log, int node) {}

  private final Map<Integer, List<Integer>> logsByNode = new HashMap<>();
  private final Map<Attempt, Long> stalledAt = new HashMap<>();

  void hear(int node, List<Integer> logs, long now) {
    logsByNode.put(node, logs);
    logs.forEach(log -> stalledAt.put(new Attempt(log, node), now));
    stalledAt.values().removeIf(at -> now - at > AVOID_NANOS);
  }

  boolean isStalled(int log, int node) {
    return logsByNode.getOrDefault(node, List.of()).contains(log);
  }

  boolean hasAnyStalledLately() {
    return !stalledAt.isEmpty();
  }

  Set<Integer> nodesThatStalledLately() {
    return stalledAt.keySet().stream().map(Attempt::node).collect(Collectors.toSet());
  }

  boolean hasStalledLately(int log, int node) {
    return stalledAt.containsKey(new Attempt(log, node));
  }
}
