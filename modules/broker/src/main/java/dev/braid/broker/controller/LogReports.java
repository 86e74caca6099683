package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What nodes that follow this metadata have said of the logs, in one term of the controller.
 *
 * <p>A node saves a catalog before any of its replicas holds it. So once a log's leader or all of
 * its voters follow this metadata, the log knows of no ID that the metadata lacks ({@code
 * testing/models/recovery.pml}).
 */
final class LogReports {
  private final ClusterMetadata metadata;
  private final Set<Integer> heard = new HashSet<>();
  private final Set<Integer> led = new HashSet<>();
  private final Map<Integer, Optional<History.Point>> unusedSince = new HashMap<>();

  LogReports(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void hear(PeerMessage.Heartbeat heartbeat) {
    heard.add(heartbeat.node().id());
    led.addAll(heartbeat.led());
    heartbeat.adopted().forEach(log -> unusedSince.put(log.log(), log.unusedSince()));
  }

  /** The nodes that may know of an ID which the metadata lacks, once for each of their logs. */
  Stream<Integer> awaited() {
    return metadata.logsOfLanes().stream().flatMap(this::awaitedFor);
  }

  /** A leader may have been deposed, so it speaks for the log only along with a majority. */
  private Stream<Integer> awaitedFor(LogInfo log) {
    List<Integer> silent =
        log.voters().stream().map(ReplicaId::node).filter(it -> !heard.contains(it)).toList();
    boolean spokenFor =
        (isLed(log.id()) || log.term() == 0) && 2 * silent.size() < log.voters().size();
    return spokenFor ? Stream.empty() : silent.stream().filter(it -> !isExcused(it));
  }

  /**
   * To drain a node that is down is to say that it will not return. One of the controller's own has
   * testified, or an operator has vouched for the others.
   */
  private boolean isExcused(int node) {
    boolean controls =
        metadata.log(Ids.CONTROLLER_LOG).orElseThrow().voters().stream()
            .anyMatch(it -> it.node() == node);
    return metadata.node(node).map(it -> !it.up() && (it.draining() || controls)).orElse(true);
  }

  boolean isLed(int log) {
    return led.contains(log);
  }

  /** Whether all the log's voters have run since the controller restarted, or it has a leader. */
  boolean mayHaveReopened(int log) {
    return isLed(log)
        || metadata.log(log).orElseThrow().voters().stream()
            .noneMatch(it -> metadata.lastChanges().isUnseen(it.node()));
  }

  /** Whether the log may have acknowledged messages since the controller restarted. */
  boolean mayHaveServed(int log) {
    List<ReplicaId> voters = metadata.log(log).orElseThrow().voters();
    long seen = voters.stream().filter(it -> !metadata.lastChanges().isUnseen(it.node())).count();
    return isLed(log) || 2 * seen > voters.size();
  }

  /** Whether the log's leader has said that it saved no message since the histories parted. */
  boolean isUnusedSince(Fork fork, int log) {
    return unusedSince
        .getOrDefault(log, Optional.empty())
        .filter(fork.ofNode()::hasPassed)
        .isPresent();
  }
}
