package dev.braid.client.core.worker;

import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds a way to the leader of a log whose leases have stopped. That must hear from this worker
 * within a lease, or it gives the slice away in the middle of a call. A question and a tunnel take
 * most of that time, so neither waits for another log's question, or for the next status.
 */
final class LeaderSearch {
  /** After this long without a lease, and as often again, it asks who leads. */
  static final long LOCATE_NANOS = Limits.LEASE_NANOS / 3;

  private final Links links;
  private final WorkerRoutes routes;
  private final Inbox inbox;

  /** The logs whose leaders it has lately asked about, and when. */
  private final Map<Integer, Long> locatedAt = new HashMap<>();

  private List<Long> unleasedCalls = List.of();

  LeaderSearch(Links links, WorkerRoutes routes, Inbox inbox) {
    this.links = links;
    this.routes = routes;
    this.inbox = inbox;
  }

  void tick(long now) {
    unleasedCalls = inbox.callsUnleasedFor(LOCATE_NANOS);
    locatedAt.values().removeIf(at -> now - at >= LOCATE_NANOS);
    for (int log : inbox.logsUnleasedFor(LOCATE_NANOS)) {
      if (routes.mayOmitNodes()) {
        if (locatedAt.putIfAbsent(log, now) == null) {
          locate(log);
        }
        routes.replicasOf(log).forEach(links::seekBetterLink);
      }
      if (inbox.hasCallIn(log)) {
        // In a small cluster, leases name no replicas.
        List<Integer> replicas = routes.replicasOf(log);
        (replicas.isEmpty() ? List.copyOf(routes.nodes()) : replicas).forEach(this::reach);
      }
    }
  }

  /** Follows each status, since a log that has gone back may not know of these grants. */
  void tellOfCalls(Link link) {
    for (long grant : unleasedCalls) {
      List<Integer> replicas = routes.replicasOf(Ids.logOf(grant));
      if (link.format() >= HistoryStamps.FORMAT
          && (replicas.isEmpty() || replicas.contains(link.node()))) {
        link.send(new Request.Progress(grant, 0, 0, Request.Progress.IN_A_CALL));
      }
    }
  }

  private void reach(int node) {
    Link link = links.to(node);
    if (link != null) {
      link.probeIfSilentFor(LOCATE_NANOS / 2);
    }
    links.seekLinkUrgently(node);
  }

  /** The other node that is asked knows from the controller. */
  private void locate(int log) {
    List<Integer> informants = routes.replicasOf(log);
    informants.add(links.anyUsableNode());
    for (int node : informants) {
      Link link = links.isUnusable(node) ? null : links.to(node);
      if (link != null) {
        link.send(new Request.Locate(log));
        link.probe(); // An idle link that is cut would otherwise be trusted for over a lease.
      }
    }
  }
}
