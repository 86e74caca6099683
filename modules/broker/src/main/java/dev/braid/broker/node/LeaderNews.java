package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The logs that have lately changed their leaders. A producer that is told of one is told of all,
 * since after the loss of a zone it would otherwise lose a send to each dead leader in turn.
 */
final class LeaderNews {
  private static final long LOOK_NANOS = 20 * Clock.MILLISECOND;
  private static final long NEWS_NANOS = 10 * Clock.SECOND;

  private final NodeContext node;
  private final Map<Integer, Integer> leaders = new HashMap<>();

  /** When each log's change was noticed, the oldest first. */
  private final SequencedMap<Integer, Long> noticedAt = new LinkedHashMap<>();

  private long lookAt = Long.MIN_VALUE;

  LeaderNews(NodeContext node) {
    this.node = node;
  }

  /** Those routes, and behind them the changes that have been noticed since that time. */
  Routes addTo(Routes routes, long since) {
    look();
    List<Routes.ToLog> logs = new ArrayList<>(routes.logs());
    for (Map.Entry<Integer, Long> change : noticedAt.reversed().entrySet()) {
      if (change.getValue() <= since) {
        break;
      } else if (routes.logs().stream().noneMatch(it -> it.log() == change.getKey())) {
        node.metadata().routing().toLog(change.getKey()).ifPresent(logs::add);
      }
    }
    return routes.logs().isEmpty() || logs.size() == routes.logs().size()
        ? routes
        : node.metadata().routing().to(routes.lanes(), logs);
  }

  /** Also now and then unasked, or a change could not be told from how things always were. */
  void look() {
    long now = node.nanos();
    if (now < lookAt) {
      return;
    }
    lookAt = now + LOOK_NANOS;
    noticedAt.values().removeIf(at -> now - at > NEWS_NANOS);
    for (LogInfo log : node.metadata().logs()) {
      if (log.leader() != Ids.NO_NODE) {
        Integer known = leaders.put(log.id(), log.leader());
        if (known != null && known != log.leader()) {
          noticedAt.putLast(log.id(), now);
        }
      }
    }
  }
}
