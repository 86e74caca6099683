package dev.braid.bench.driver.braid;

import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.driver.Target;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Workload;
import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Sets up and watches a Braid cluster through its public {@link Admin}. */
final class BraidControl implements Control {
  private static final long FORMING = 180 * Time.SECOND;
  private static final long RETRY = 200 * Time.MILLISECOND;
  private static final long VIEW_WAIT_MILLIS = 200;

  private final Braid braid;
  private final Admin admin;
  private final NodeCounts counts = new NodeCounts();
  private TopicSettings settings = TopicSettings.DEFAULT;
  private CompletableFuture<?> refresh = CompletableFuture.completedFuture(null);
  private volatile ClusterView view;

  BraidControl(Endpoint endpoint) {
    braid = BraidTarget.builder(endpoint).threads(1).build();
    admin = braid.admin();
  }

  @Override
  public void prepare(Workload workload) {
    awaitCluster(workload.cluster().brokers());
    if (workload.topic().retentionSeconds() != null) {
      settings =
          settings.withRetention(
              Duration.ofNanos(Time.ofSeconds(workload.topic().retentionSeconds())));
    }
    admin.createTopic(
        Target.TOPIC,
        workload.cluster().lanes(),
        settings.withSplitting(workload.topic().splittingFromSeconds() == null));
    workload.groups().stream()
        .filter(group -> group.startAtSeconds() == null)
        .forEach(group -> admin.ensureGroup(Target.TOPIC, group.name(), GroupSettings.DEFAULT));
    for (Workload.Surge surge : workload.surges()) {
      if (surge.announcedWays() > 0) {
        Instant until = Instant.now().plus(Duration.ofDays(1));
        admin.splitKey(Target.TOPIC, surge.key(), surge.announcedWays(), until);
      }
    }
    view = admin.cluster();
  }

  private void awaitCluster(int brokers) {
    retry(
        "the cluster did not form",
        () -> {
          view = admin.cluster();
          if (view.nodes().size() < brokers
              || view.logs().size() <= 1
              || !isWhole(view, admin.inspect(view))) {
            throw new IllegalStateException(
                view.nodes().size() + " of " + brokers + " nodes; " + view.logs());
          }
        });
  }

  @Override
  public void startSplitting() {
    retry(
        "splitting could not be turned on",
        () -> admin.alterTopic(Target.TOPIC, settings.withSplitting(true)));
  }

  /** Until the attempt throws nothing, or the cluster has had time enough to form. */
  private static void retry(String failure, Runnable attempt) {
    for (long until = System.nanoTime() + FORMING; ; Time.sleep(RETRY)) {
      try {
        attempt.run();
        return;
      } catch (BraidException | IllegalStateException notYet) {
        if (System.nanoTime() - until > 0) {
          throw new IllegalStateException(failure + ": " + notYet.getMessage(), notYet);
        }
      }
    }
  }

  @Override
  public synchronized Snapshot observe() {
    // The controller may be away for a while, and the nodes' own reports must not wait for it.
    if (refresh.isDone()) {
      refresh =
          CompletableFuture.runAsync(() -> view = admin.cluster(), Thread::startVirtualThread);
    }
    refresh
        .handle((_, _) -> null)
        .completeOnTimeout(null, VIEW_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    ClusterView seen = view;
    List<NodeReport> reports = admin.inspect(seen);
    reports.forEach(report -> counts.add(report.node(), report.counts()));
    Map<Integer, Snapshot.Log> logs = new HashMap<>();
    for (LogInfo log : seen.logs()) {
      logs.put(
          log.id(),
          new Snapshot.Log(
              leader(log, reports), log.voters().stream().map(ReplicaId::node).toList()));
    }
    int controller =
        Optional.ofNullable(logs.remove(Ids.CONTROLLER_LOG))
            .map(Snapshot.Log::leader)
            .orElse(Snapshot.NO_NODE);
    Map<Integer, Snapshot.Node> nodes = new TreeMap<>();
    Set<Integer> answered = reports.stream().map(NodeReport::node).collect(Collectors.toSet());
    seen.nodes()
        .forEach(
            node ->
                nodes.put(
                    node.id(),
                    new Snapshot.Node(node.info().zone(), answered.contains(node.id()))));
    return new Snapshot(
        lineage(seen), nodes, logs, controller, activity(reports), isWhole(seen, reports));
  }

  @Override
  public Map<String, Long> counts() {
    return counts.sums();
  }

  private static int leader(LogInfo log, List<NodeReport> reports) {
    int leader = log.leader();
    int term = log.term();
    for (NodeReport report : reports) {
      for (OfReplica replica : report.replicas()) {
        if (replica.log() == log.id() && replica.role() == Role.LEADER && replica.term() >= term) {
          leader = report.node();
          term = replica.term();
        }
      }
    }
    return leader;
  }

  private static boolean isWhole(ClusterView view, List<NodeReport> reports) {
    List<OfReplica> replicas =
        reports.stream().flatMap(report -> report.replicas().stream()).toList();
    Map<Integer, Integer> inSync =
        replicas.stream()
            .filter(replica -> replica.role() == Role.LEADER)
            .collect(
                Collectors.toMap(OfReplica::log, replica -> replica.inSync().size(), Math::min));
    return reports.size() == view.nodes().size()
        && replicas.stream()
            .allMatch(replica -> replica.role() == Role.LEADER || replica.role() == Role.FOLLOWER)
        && view.logs().stream()
            .allMatch(
                log -> log.isSettled() && inSync.getOrDefault(log.id(), 0) >= log.voters().size());
  }

  private static Lineage lineage(ClusterView view) {
    int topic = view.topic(Target.TOPIC).orElseThrow().id();
    List<Lane> lanes =
        view.lanes().stream()
            .filter(lane -> lane.topic() == topic)
            .map(
                lane ->
                    new Lane(
                        lane.id(),
                        new Span(lane.range().start(), lane.range().end()),
                        lane.log(),
                        lane.origin().depth(),
                        lane.parents()))
            .toList();
    List<Lineage.Seal> seals =
        view.seals().stream()
            .filter(seal -> seal.children().stream().allMatch(child -> child.topic() == topic))
            .map(
                seal ->
                    new Lineage.Seal(
                        seal.parents(),
                        seal.children().stream().map(LaneInfo::id).toList(),
                        seal.reason(),
                        Era.timeOfDay(seal.timeMillis()) * Time.MILLISECOND))
            .toList();
    return new Lineage(lanes, seals);
  }

  private static Map<Long, Snapshot.Activity> activity(List<NodeReport> reports) {
    Map<Long, Snapshot.Activity> activity = new HashMap<>();
    for (NodeReport report : reports) {
      Map<Long, String> names = new HashMap<>();
      report.workers().forEach(worker -> names.put(worker.worker(), worker.name()));
      for (NodeReport.OfLane lane : report.lanes()) {
        Set<String> workers =
            lane.cursors().stream()
                .flatMap(cursor -> cursor.slices().stream())
                .map(slice -> names.get(slice.worker()))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        boolean undrained =
            !lane.sealed()
                || lane.cursors().stream()
                    .anyMatch(cursor -> cursor.lagMessages() > 0 || !cursor.waitingFor().isEmpty());
        boolean unread = lane.cursors().stream().anyMatch(cursor -> cursor.lagMessages() > 0);
        activity.put(
            lane.lane(),
            new Snapshot.Activity(lane.messagesPerSecond(), undrained, unread, workers));
      }
    }
    return activity;
  }

  @Override
  public void close() {
    admin.close();
    braid.close();
  }
}
