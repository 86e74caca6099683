package dev.braid.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Whether the logs would outlast the loss of a zone. */
final class Zones {
  private static final int ENOUGH = 3;

  private Zones() {}

  /** A cluster that lists three zones promises that, even if one of them is down. */
  static List<String> problems(List<NodeRow> nodes, List<Health.LogRow> logs) {
    Map<String, List<NodeRow>> zones = inService(nodes);
    List<String> crowded = crowded(nodes, logs);
    if (zones.size() < ENOUGH || crowded.isEmpty()) {
      return List.of();
    }
    List<String> problems = new ArrayList<>(crowded);
    zones.forEach(
        (zone, members) -> {
          if (members.stream().allMatch(it -> it.state() == NodeRow.State.DOWN)) {
            problems.add(
                "zone %s is lost: start a node there, or give the zone up by draining nodes %s"
                    .formatted(zone, members.stream().map(NodeRow::id).toList()));
          }
        });
    return problems;
  }

  /** One zone is the default, and says nothing of where the machines are. */
  static List<String> notes(List<NodeRow> nodes, List<Health.LogRow> logs) {
    return inService(nodes).size() == ENOUGH - 1 && !crowded(nodes, logs).isEmpty()
        ? List.of("With only two zones, logs stop when one does, and may lose messages with it.")
        : List.of();
  }

  private static Map<String, List<NodeRow>> inService(List<NodeRow> nodes) {
    return nodes.stream()
        .filter(it -> it.state() == NodeRow.State.UP || it.state() == NodeRow.State.DOWN)
        .collect(Collectors.groupingBy(NodeRow::zone, TreeMap::new, Collectors.toList()));
  }

  private static List<String> crowded(List<NodeRow> nodes, List<Health.LogRow> logs) {
    Map<String, List<Integer>> logsByZone = new TreeMap<>();
    for (Health.LogRow log : logs) {
      nodes.stream()
          .filter(it -> log.voters().contains(it.id()))
          .collect(Collectors.groupingBy(NodeRow::zone, Collectors.counting()))
          .forEach(
              (zone, voters) -> {
                if (voters > 1 && 2 * voters > log.voters().size()) {
                  logsByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(log.id());
                }
              });
    }
    return logsByZone.entrySet().stream()
        .map(it -> "logs " + it.getValue() + " have most of their voters in zone " + it.getKey())
        .toList();
  }
}
