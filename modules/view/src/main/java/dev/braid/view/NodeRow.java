package dev.braid.view;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.NodeVersion;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** One node. What only it knows is null if it did not answer. */
public record NodeRow(
    int id,
    String address,
    String zone,
    String machine,
    State state,
    List<Integer> logs,
    List<Integer> leads,
    Double messagesPerSecond,
    Long storedBytes,
    Long freeBytes,
    NodeVersion version) {

  /** A drained node is out of service, whether it runs or not. */
  public enum State {
    UP,
    DOWN,
    DRAINING,
    DRAINED
  }

  static NodeRow of(Snapshot now, NodeStatus node) {
    Optional<NodeReport> report = now.report(node.id());
    List<Integer> logs = now.logsOn(node.id());
    State state;
    if (node.draining() && logs.isEmpty()) {
      state = State.DRAINED;
    } else if (report.isEmpty()) {
      state = State.DOWN;
    } else {
      state = node.draining() ? State.DRAINING : State.UP;
    }
    return new NodeRow(
        node.id(),
        node.info().address().toString(),
        node.info().zone(),
        node.info().machine(),
        state,
        logs,
        logs.stream().filter(log -> Objects.equals(now.leaderOf(log), node.id())).toList(),
        report.map(NodeRow::rate).orElse(null),
        report
            .map(it -> it.replicas().stream().mapToLong(OfReplica::storedBytes).sum())
            .orElse(null),
        report.map(NodeReport::freeDiskBytes).orElse(null),
        report.map(NodeReport::version).orElse(null));
  }

  static String table(List<NodeRow> nodes) {
    return new Table<>(nodes)
        .right("NODE", NodeRow::id)
        .left("ADDRESS", NodeRow::address)
        .left("ZONE", NodeRow::zone)
        .left("STATE", node -> Units.word(node.state))
        .left("HOLDS LOGS", NodeRow::logs)
        .left("LEADS", NodeRow::leads)
        .right("MSG/S", node -> Units.number(node.messagesPerSecond))
        .right("STORED", node -> Units.bytes(node.storedBytes))
        .right("FREE", node -> Units.bytes(node.freeBytes))
        .left("VERSION", node -> node.version == null ? null : node.version.release())
        .right("FORMAT", node -> node.version == null ? null : node.version.format())
        .toString();
  }

  private static double rate(NodeReport report) {
    return report.lanes().stream()
        .filter(lane -> !lane.sealed())
        .mapToDouble(OfLane::messagesPerSecond)
        .sum();
  }
}
