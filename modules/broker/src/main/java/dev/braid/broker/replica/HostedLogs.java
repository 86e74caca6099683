package dev.braid.broker.replica;

import dev.braid.broker.cluster.LogContext;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Routes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The replicas that are open on one loop, by log. */
final class HostedLogs {
  private final LogContext node;
  private final Map<Integer, HostedLog> byLog = new TreeMap<>();

  HostedLogs(LogContext node) {
    this.node = node;
  }

  void add(HostedLog log) {
    byLog.put(log.id, log);
  }

  void remove(HostedLog log) {
    byLog.remove(log.id);
  }

  Stream<HostedLog> all() {
    return byLog.values().stream();
  }

  /** The action may close any of them. */
  void forEach(Consumer<HostedLog> action) {
    for (HostedLog log : List.copyOf(byLog.values())) {
      if (!log.isClosed()) {
        action.accept(log);
      }
    }
  }

  Stream<LaneLog> laneLogs() {
    return all().map(it -> it.lanes).filter(Objects::nonNull);
  }

  Optional<LaneLog> laneLog(int log) {
    return Optional.ofNullable(byLog.get(log)).map(it -> it.lanes);
  }

  Stream<Leader> leaders() {
    return laneLogs().map(LaneLog::leader).filter(Objects::nonNull);
  }

  /** Null unless it is a log of lanes, and is led here. */
  Leader leaderOf(int log) {
    HostedLog here = byLog.get(log);
    return here == null || here.lanes == null ? null : here.lanes.leader();
  }

  Routes routeTo(int log) {
    return node.metadata()
        .routing()
        .toLeader(log, Optional.ofNullable(byLog.get(log)).map(it -> it.replica));
  }

  /** Returns what each was. */
  List<NodeReport.OfReplica> closeAll() {
    List<NodeReport.OfReplica> last = all().map(it -> it.replica.report()).toList();
    forEach(it -> it.close(false));
    return last;
  }
}
