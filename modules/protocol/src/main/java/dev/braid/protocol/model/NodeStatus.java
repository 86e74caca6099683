package dev.braid.protocol.model;

/** A node, as the controller sees it. */
public record NodeStatus(NodeInfo info, boolean up, boolean draining) {
  public int id() {
    return info.id();
  }

  /** Whether new work may be placed here. */
  public boolean isAvailable() {
    return up && !draining;
  }
}
