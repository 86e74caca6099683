package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  private final Set<Integer> withSealsKnown = new HashSet<>();
  private final Map<Integer, Long> lastLaneNumbers = new HashMap<>();

  LogReports(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void hear(PeerMessage.Heartbeat heartbeat) {
    heard.add(heartbeat.node().id());
    led.addAll(heartbeat.led());
    for (PeerMessage.Adopted log : heartbeat.adopted()) {
      lastLaneNumbers.putIfAbsent(log.log(), log.lastLaneNumber());
      if (log.sealsKnown()) {
        withSealsKnown.add(log.log());
      }
    }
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

  /** Whether the log may have acknowledged messages since the controller restarted. */
  boolean mayHaveServed(int log) {
    List<ReplicaId> voters = metadata.log(log).orElseThrow().voters();
    long seen = voters.stream().filter(it -> !metadata.lastChanges().isUnseen(it.node())).count();
    return isLed(log) || 2 * seen > voters.size();
  }

  /** Whether the lane's log has said that it has no seal which the metadata lacks. */
  boolean deniesSealOf(LaneInfo lane) {
    return withSealsKnown.contains(lane.log());
  }

  /** Whether the child's log has said that it never numbered it. */
  boolean deniesBirthOf(LaneInfo lane) {
    return !lane.parents().isEmpty()
        && Ids.numberOf(lane.id()) > lastLaneNumbers.getOrDefault(lane.log(), Long.MAX_VALUE);
  }
}
