package dev.braid.broker.controller;

import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The new replicas that say they are getting nowhere, as when their disk is full or their leader
 * cannot reach them. Only heard, and never committed: a new controller soon hears it again.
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

  boolean hasStalledLately(int log, int node) {
    return stalledAt.containsKey(new Attempt(log, node));
  }
}
