package dev.braid.broker.controller;

import dev.braid.broker.cluster.PeerMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes that have said they are stopping. Every replica of the controller keeps this, since the
 * one that leads may be among them.
 */
public final class PlannedStops {
  public static final int FORMAT = 6;

  private final Map<Integer, Long> saidAt = new HashMap<>();

  void hear(PeerMessage.Heartbeat heartbeat, long now) {
    if (heartbeat.stopping()) {
      saidAt.put(heartbeat.node().id(), now);
    } else {
      saidAt.remove(heartbeat.node().id());
    }
  }

  /** Only the leader hears that a node is back, so the others must forget. */
  boolean isStoppingSince(int node, long nanos) {
    saidAt.values().removeIf(at -> at < nanos);
    return saidAt.containsKey(node);
  }
}
