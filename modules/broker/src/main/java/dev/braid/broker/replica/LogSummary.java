package dev.braid.broker.replica;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Optional;

/**
 * What a replica publishes at each tick of its node.
 *
 * @param isOpen whether it has a log
 * @param lead empty unless it leads a log of lanes
 */
public record LogSummary(
    NodeReport.OfReplica report,
    boolean isOpen,
    boolean isServing,
    boolean isIdle,
    List<ReplicaId> voters,
    Optional<Lead> lead) {
  /** How a leader is doing. */
  public record Lead(int delayMillis, boolean isSlowForItsLoad) {}

  /** Whether it has read its folder, and found no log. One that is shut is reading it again. */
  public boolean isEmpty() {
    return !isOpen && report.role() != NodeReport.Role.RECOVERING;
  }
}
