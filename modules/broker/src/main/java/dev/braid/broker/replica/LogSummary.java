package dev.braid.broker.replica;

import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Optional;

/**
 * What a replica publishes at each tick of its node.
 *
 * @param lead empty unless it leads a log of lanes
 */
public record LogSummary(
    long appliedIndex,
    boolean isServing,
    boolean isIdle,
    List<ReplicaId> voters,
    Optional<Lead> lead) {
  /** How a leader is doing. */
  public record Lead(int delayMillis, boolean isSlowForItsLoad) {}
}
