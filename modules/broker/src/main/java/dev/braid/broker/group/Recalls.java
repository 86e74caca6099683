package dev.braid.broker.group;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.GroupInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The slices that a log has rejoined, or dropped with their groups, until their workers have let
 * go. When no log has any of its predecessor's, a group that was sought or re-created can start
 * without waiting out a lease.
 */
final class Recalls {
  private final LeaderContext context;
  private final WorkerRegistry registry;
  private final Map<Long, SliceSender> byGrant = new LinkedHashMap<>();

  /** An earlier leader may have leased slices that this one never saw. */
  private final long inheritedUntil;

  Recalls(LeaderContext context, WorkerRegistry registry) {
    this.registry = registry;
    this.context = context;
    this.inheritedUntil = registry.lateness.listenedNanos() + Limits.LEASE_WAIT_NANOS;
  }

  void add(SliceSender sender) {
    if (!sender.isVacant()) {
      byGrant.put(sender.grant, sender);
    }
  }

  void onReturn(long worker, long grant) {
    byGrant.computeIfPresent(grant, (_, sender) -> sender.worker == worker ? null : sender);
  }

  /** Asks again, in case a request or its answer was lost. */
  void tick() {
    byGrant.values().forEach(SliceSender::watchWorker);
    byGrant.values().removeIf(SliceSender::isVacant);
    byGrant.values().forEach(SliceSender::revoke);
  }

  /** The versions of the departures that this log has adopted, and whose workers have let go. */
  List<Long> ended() {
    if (registry.lateness.listenedNanos() < inheritedUntil) {
      return List.of();
    }
    List<GroupInfo> held =
        byGrant.values().stream()
            .filter(sender -> sender.groupLane.cursor() == null)
            .map(sender -> sender.groupLane.group)
            .distinct()
            .toList();
    return context.metadata().departures().stream()
        .filter(it -> it.version() <= context.lanes().catalog().version())
        .filter(it -> held.stream().noneMatch(it::isOf))
        // A call under an earlier leader's grant. Other logs' leaders may not hear from its worker.
        .filter(it -> !registry.isAtWorkFor(it))
        .map(ClusterMetadata.Departure::version)
        .toList();
  }
}
