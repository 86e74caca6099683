package dev.braid.view;

import dev.braid.client.Admin;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Whether the cluster is well.
 *
 * @param problems what keeps it from being healthy
 * @param notes what an operator should know even so
 */
public record Health(
    Status status,
    List<String> problems,
    List<String> notes,
    List<NodeRow> nodes,
    List<LogRow> logs) {
  private static final int FULL_REPLICAS = 3;

  /** Beyond the reserve. */
  private static final long LOW_DISK_BYTES = 768L << 20;

  /** How well. */
  public enum Status {
    HEALTHY,
    /** Every log serves, but something needs time or attention. */
    DEGRADED,
    /** Some log has no leader, or there is none for messages. */
    UNAVAILABLE
  }

  /** One log. Its leader is null if none answered. */
  public record LogRow(int id, Integer leader, List<Integer> voters, List<Integer> inSync) {}

  /** Of the cluster that the seeds lead to, which must be the same whichever of them is asked. */
  public static Health check(Admin admin, List<Address> seeds) {
    Snapshot now = Snapshot.awaitSettled(() -> Snapshot.takeOrInspect(admin, seeds));
    return of(now, now.foreignAmong(seeds, admin));
  }

  public static Health of(Snapshot now) {
    return of(now, List.of());
  }

  private static Health of(Snapshot now, List<NodeReport> foreign) {
    List<NodeRow> nodes = now.view.nodes().stream().map(node -> NodeRow.of(now, node)).toList();
    List<LogRow> logs = now.view.logs().stream().map(log -> row(now, log)).toList();
    List<String> problems = new ArrayList<>();
    boolean isFounded = logs.stream().anyMatch(log -> log.id != Ids.CONTROLLER_LOG);
    if (logs.isEmpty()) {
      problems.add(
          "no node that answers knows its cluster: check the seeds, or if it is new, run"
              + " 'braid cluster init'");
    } else if (!isFounded) {
      problems.add(
          "there is no log for messages yet: the founding waits for as many nodes as it was told,"
              + " each with a 'machine' of its own");
    }
    foreign.forEach(
        it -> problems.add("one of the seeds is node " + it.node() + " of another cluster"));
    if (now.isStale()) {
      problems.add(Snapshot.STALE);
    }
    nodes.forEach(node -> checkNode(now, node, problems));
    now.reports.forEach(report -> checkDisk(report, problems));
    now.view.logs().forEach(log -> checkLog(log, row(now, log), problems));
    logs.forEach(log -> checkMachines(log, nodes, problems));
    problems.addAll(Zones.problems(nodes, logs));
    now.reports.forEach(report -> checkReplicas(report, problems));
    now.reports.forEach(report -> checkClock(report, problems));
    problems.addAll(notices(now, true));
    problems.addAll(PartitionNotes.problems(now));
    problems.addAll(StuckNotes.problems(now));

    Status status = problems.isEmpty() ? Status.HEALTHY : Status.DEGRADED;
    if (!isFounded || logs.stream().anyMatch(log -> log.leader == null)) {
      status = Status.UNAVAILABLE;
    }
    List<String> notes = notes(now);
    notes.addAll(Zones.notes(nodes, logs));
    return new Health(status, problems, notes, nodes, logs);
  }

  /**
   * For a step of a roll. A node that stays down is replaced and then unlisted, so the cluster is
   * well without it. And no group's stuck message may hold up an upgrade.
   */
  public Health expecting(int node) {
    List<String> left = new ArrayList<>(problems);
    left.removeIf(StuckNotes::isOfAGroup);
    if (nodes.stream().noneMatch(it -> it.id() == node && it.storedBytes() != null)) {
      left.add("node " + node + " is not running in this cluster");
    }
    Status served = left.isEmpty() ? Status.HEALTHY : Status.DEGRADED;
    return new Health(status == Status.UNAVAILABLE ? status : served, left, notes, nodes, logs);
  }

  public String text() {
    Table<LogRow> logTable =
        new Table<>(logs)
            .left("LOG", log -> log.id == Ids.CONTROLLER_LOG ? "0 (controller)" : log.id)
            .right("LEADER", LogRow::leader)
            .left("VOTERS", LogRow::voters)
            .left("IN SYNC", LogRow::inSync);
    return verdict() + "\n" + NodeRow.table(nodes) + "\n" + logTable;
  }

  String verdict() {
    return "The cluster is "
        + Units.word(status)
        + ".\n"
        + lines("  ! ", problems)
        + lines("  ", notes);
  }

  private static String lines(String margin, List<String> lines) {
    return lines.stream().map(line -> margin + line + "\n").collect(Collectors.joining());
  }

  private static LogRow row(Snapshot now, LogInfo log) {
    return new LogRow(
        log.id(), now.leaderOf(log.id()), nodesOf(log.voters()), now.inSync(log.id()));
  }

  private static List<Integer> nodesOf(List<ReplicaId> replicas) {
    return replicas.stream().map(ReplicaId::node).sorted().toList();
  }

  private static void checkNode(Snapshot now, NodeRow node, List<String> problems) {
    if (node.state() == NodeRow.State.DOWN) {
      problems.add("node " + node.id() + " does not answer at " + node.address());
    } else if (node.state() != NodeRow.State.DRAINED && now.isListedAsDown(node.id())) {
      problems.add("node " + node.id() + " answers here, but the controller lists it as down");
    }
  }

  private static void checkDisk(NodeReport report, List<String> problems) {
    if (report.freeDiskBytes() - report.reservedDiskBytes() < LOW_DISK_BYTES) {
      problems.add(
          "node %d has only %s free, and stores no messages below %s"
              .formatted(
                  report.node(),
                  Units.bytes(report.freeDiskBytes()),
                  Units.bytes(report.reservedDiskBytes())));
    }
  }

  private static void checkClock(NodeReport report, List<String> problems) {
    long skew = report.clockSkewMillis();
    if (Math.abs(skew) > NodeReport.MAX_CLOCK_SKEW_MILLIS) {
      problems.add(
          "node %d's clock is %d s %s its peers'"
              .formatted(report.node(), Math.abs(skew) / 1_000, skew > 0 ? "ahead of" : "behind"));
    }
  }

  private static void checkLog(LogInfo log, LogRow row, List<String> problems) {
    if (row.leader == null) {
      problems.add("log " + log.id() + " has no leader");
    } else if (!log.isSettled()) {
      problems.add(
          "log "
              + log.id()
              + " is moving from nodes "
              + row.voters
              + " to "
              + nodesOf(log.wanted()));
    } else if (!row.inSync.containsAll(row.voters)) {
      problems.add(
          "log " + log.id() + " is in sync only on nodes " + row.inSync + " of " + row.voters);
    }
  }

  private static void checkMachines(LogRow log, List<NodeRow> nodes, List<String> problems) {
    Set<String> machines = new HashSet<>();
    for (NodeRow node : nodes) {
      if (log.voters.contains(node.id()) && !machines.add(node.machine())) {
        problems.add("log " + log.id + " has two voters on machine " + node.machine());
      }
    }
  }

  private static void checkReplicas(NodeReport report, List<String> problems) {
    for (OfReplica replica : report.replicas()) {
      boolean serves = replica.role() == Role.LEADER || replica.role() == Role.FOLLOWER;
      if (!serves || !replica.detail().isEmpty()) {
        String detail = replica.detail().isEmpty() ? "" : ": " + replica.detail();
        problems.add(
            "node %d's replica of log %d is %s%s"
                .formatted(report.node(), replica.log(), Units.word(replica.role()), detail));
      }
    }
  }

  private static List<String> notices(Snapshot now, boolean problems) {
    return now.reports.stream()
        .flatMap(it -> it.notices().stream())
        .filter(it -> it.isProblem() == problems && !it.tellsOfAnUncheckedLink())
        .map(NodeReport.Notice::text)
        .toList();
  }

  private static List<String> notes(Snapshot now) {
    List<String> notes = new ArrayList<>(notices(now, false));
    if (now.reports.size() == now.view.nodes().size()
        && !now.reports.isEmpty()
        && now.reports.stream()
            .allMatch(it -> it.version().newestFormat() > it.version().format())) {
      notes.add(
          "Every node has a newer format than is in use: see 'braid cluster upgrade --help'.");
    }
    int fewest =
        now.view.logs().stream().mapToInt(log -> log.wanted().size()).min().orElse(FULL_REPLICAS);
    if (fewest == 1) {
      notes.add("It is unreplicated: if a disk is lost, so are its messages.");
    } else if (fewest < FULL_REPLICAS) {
      notes.add("With fewer than three machines, it stops when one does.");
    }
    notes.addAll(VouchAdvice.of(now));
    now.view.groups().stream()
        .filter(GroupInfo::isOvertaken)
        .forEach(
            group ->
                notes.add(
                    "Retention has overtaken group "
                        + group.name()
                        + (group.name().equals(Partitioning.COPIERS)
                            ? ", so its partitioned copy must be deleted and made again."
                            : ", which is stopped until it is sought.")));
    notes.addAll(StuckNotes.of(now));
    notes.addAll(PartitionNotes.of(now));
    return notes;
  }
}
