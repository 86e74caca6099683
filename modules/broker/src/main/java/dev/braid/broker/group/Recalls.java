package dev.braid.broker.group;

import dev.braid.broker.cluster.Directory;
import dev.braid.broker.lead.Term;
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
  private final Term term;
  private final Map<Long, Flow> byGrant = new LinkedHashMap<>();

  /** An earlier leader may have leased slices that this one never saw. */
  private final long inheritedUntil;

  Recalls(Term term) {
    this.term = term;
    this.inheritedUntil = term.nanos() + Limits.LEASE_WAIT_NANOS;
  }

  void add(Flow flow) {
    if (!flow.isVacant()) {
      byGrant.put(flow.grant, flow);
    }
  }

  void onReturn(long worker, long grant) {
    byGrant.computeIfPresent(grant, (_, flow) -> flow.worker == worker ? null : flow);
  }

  /** Asks again, in case a request or its answer was lost. */
  void tick() {
    byGrant.values().forEach(Flow::watchWorker);
    byGrant.values().removeIf(Flow::isVacant);
    byGrant.values().forEach(Flow::revoke);
  }

  /** The versions of the departures that this log has adopted, and whose workers have let go. */
  List<Long> ended() {
    if (term.nanos() < inheritedUntil) {
      return List.of();
    }
    List<GroupInfo> held =
        byGrant.values().stream()
            .filter(flow -> flow.feed.cursor() == null)
            .map(flow -> flow.feed.group)
            .distinct()
            .toList();
    return term.directory().departures().stream()
        .filter(it -> it.version() <= term.lanes().catalog().version())
        .filter(it -> held.stream().noneMatch(it::isOf))
        .map(Directory.Departure::version)
        .toList();
  }
}
