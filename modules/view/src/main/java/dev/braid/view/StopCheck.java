package dev.braid.view;

import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Whether every log would go on if these nodes stopped now, all at once.
 *
 * @param reasons why not
 */
public record StopCheck(List<Integer> nodes, boolean canStop, List<String> reasons) {
  /**
   * @param names each a node's ID or address
   * @throws IllegalArgumentException if the controller lists no such node
   */
  public static StopCheck of(Snapshot now, List<String> names) {
    if (now.isStale()) {
      return new StopCheck(List.of(), false, List.of(Snapshot.STALE));
    }
    List<NodeStatus> named = names.stream().map(name -> find(now, name)).distinct().toList();
    List<Integer> nodes = named.stream().map(NodeStatus::id).toList();
    // One that only failed to report in time may still be needed.
    List<Integer> running =
        named.stream()
            .filter(it -> it.up() || now.report(it.id()).isPresent())
            .map(NodeStatus::id)
            .toList();
    List<String> reasons = new ArrayList<>();
    for (LogInfo log : now.view.logs()) {
      if (log.term() > 0 && log.replicas().stream().anyMatch(it -> running.contains(it.node()))) {
        obstacle(now, log, nodes).ifPresent(why -> reasons.add("log " + log.id() + " " + why));
      }
    }
    return new StopCheck(nodes, reasons.isEmpty(), reasons);
  }

  private static NodeStatus find(Snapshot now, String name) {
    return now.view.nodes().stream()
        .filter(
            it ->
                name.equals(Integer.toString(it.id()))
                    || name.equalsIgnoreCase(it.info().address().toString()))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("there is no node " + name));
  }

  /** A log that is moving needs a majority before and after, since it may move on at any time. */
  private static Optional<String> obstacle(Snapshot now, LogInfo log, List<Integer> stopping) {
    if (!keepsMajority(log.voters(), stopping) || !keepsMajority(log.wanted(), stopping)) {
      return Optional.of("would lose its majority");
    } else if (now.leader(log.id()).isEmpty()) {
      return Optional.of("has no leader");
    }
    for (ReplicaId replica : log.replicas()) {
      if (!stopping.contains(replica.node()) && hasLateSync(now, replica.node())) {
        return Optional.of(
            "would depend on node " + replica.node() + ", whose disk hangs or is slow");
      }
    }
    List<Integer> inSync = now.inSync(log.id());
    List<Integer> staying =
        log.replicas().stream()
            .map(ReplicaId::node)
            .filter(node -> !stopping.contains(node))
            .distinct()
            .sorted()
            .toList();
    List<Integer> unfit =
        staying.stream()
            .filter(
                node ->
                    !inSync.contains(node)
                        || now.isListedAsDown(node)
                        || !lacksNothing(now, node, log.id()))
            .toList();
    if (unfit.isEmpty() && !now.areLinked(staying)) {
      return Optional.of(
          "would depend on nodes " + staying + ", which have not reached each other");
    }
    return unfit.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "would depend on nodes " + unfit + ", which are down, behind, damaged or full");
  }

  private static boolean keepsMajority(List<ReplicaId> replicas, List<Integer> stopping) {
    return 2 * replicas.stream().filter(it -> !stopping.contains(it.node())).count()
        > replicas.size();
  }

  private static boolean hasLateSync(Snapshot now, int node) {
    String late = NodeReport.Notice.ofLateSync(node, true).text();
    return now.report(node).stream()
        .flatMap(it -> it.notices().stream())
        .anyMatch(it -> it.text().equals(late));
  }

  private static boolean lacksNothing(Snapshot now, int node, int log) {
    return now.report(node).filter(it -> it.freeDiskBytes() >= it.reservedDiskBytes()).stream()
        .flatMap(it -> it.replicas().stream())
        .anyMatch(it -> it.log() == log && it.detail().isEmpty());
  }

  public String text() {
    return canStop
        ? "Yes: every log would go on without "
            + (nodes.size() == 1 ? "node " + nodes.getFirst() : "nodes " + nodes)
            + "."
        : reasons.stream().collect(Collectors.joining("\n  ! ", "No.\n  ! ", ""));
  }
}
