package dev.braid.client.core.producer;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import java.util.Arrays;
import java.util.List;

/** A producer's guess at who leads each log. */
final class Leaders {
  static final long ASK_NANOS = 150 * Clock.MILLISECOND;

  /** By log. Logs are numbered densely, below {@link Ids#LOGS}. */
  private LogRoute[] routes = {};

  LogRoute routeTo(int log) {
    int index = Ids.logOf(log);
    if (index >= routes.length) {
      routes = Arrays.copyOf(routes, index + 1 + index / 4);
    }
    if (routes[index] == null) {
      routes[index] = new LogRoute();
    }
    return routes[index];
  }

  /** Takes each route that is newer than what is known. */
  void learn(List<Routes.ToLog> hints) {
    for (Routes.ToLog hint : hints) {
      LogRoute route = routeTo(hint.log());
      boolean hasLeader = hint.leader() != Ids.NO_NODE;
      if (route.known == null || (hasLeader && hint.term() >= route.known.term())) {
        route.known = hint;
        route.node = hasLeader ? hint.leader() : another(hint.log());
      }
    }
  }

  /** The node that was taken for the leader says otherwise, so even an older hint is better. */
  void correct(int denier, List<Routes.ToLog> hints) {
    for (Routes.ToLog hint : hints) {
      LogRoute route = routeTo(hint.log());
      if (route.known != null && route.node == denier) {
        route.known = hint;
        route.node =
            hint.leader() == Ids.NO_NODE || hint.leader() == denier
                ? another(hint.log())
                : hint.leader();
      }
    }
    learn(hints.stream().filter(hint -> hint.leader() != denier).toList());
  }

  /** Each of the log's other replicas in turn. */
  int another(int log) {
    LogRoute route = routeTo(log);
    if (route.known == null) {
      return Ids.NO_NODE;
    }
    List<Integer> others =
        route.known.replicas().stream().filter(node -> node != route.node).toList();
    return others.isEmpty()
        ? route.node
        : others.get(Math.floorMod(route.replicasTried++, others.size()));
  }

  /**
   * Rate-limits leader lookups for a log, with backoff. Returns the number of this lookup in its
   * series, from 1; or 0 if it is too soon for another.
   */
  int question(int log, long now) {
    LogRoute route = routeTo(log);
    if (route.known == null) {
      return 1;
    }
    long since = now - route.questionedAt;
    long every = ASK_NANOS << Math.min(route.questions / 8, 2);
    if (since < every) {
      return 0;
    }
    route.questionedAt = now;
    route.questions = since > 2 * every ? 1 : route.questions + 1;
    return route.questions;
  }
}
