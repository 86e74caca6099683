package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses two followers to exchange nodes, so that an added node stores its share of the bytes. Its
 * own logs begin empty. An exchange leaves every node's number of replicas as it is, and each
 * narrows a gap, so they come to an end.
 */
final class ByteShares {
  /** A gap of fewer segments than this is not worth a copy. */
  private static final int LEAST_GAP_SEGMENTS = 4;

  /** Two followers, the first of the larger log. */
  record Exchange(LogInfo large, ReplicaId ofLarge, LogInfo small, ReplicaId ofSmall) {}

  private final NodeContext node;
  private final NodeUses uses;
  private final Collection<LogInfo> logs;
  private final Map<Integer, Long> stored = new HashMap<>();

  /** The metadata is the controller's own, since its node's copy may be behind. */
  ByteShares(NodeContext node, ClusterMetadata metadata, NodeUses uses) {
    this.node = node;
    this.uses = uses;
    this.logs = metadata.logsOfLanes();
    logs.forEach(
        log ->
            log.wanted().forEach(it -> stored.merge(it.node(), uses.storedBytes(log), Long::sum)));
  }

  /** For one of the added nodes that store under half of the mean; from the fullest node first. */
  Stream<Exchange> exchanges() {
    double mean = stored.values().stream().mapToLong(it -> it).average().orElse(0);
    List<Integer> owed =
        logs.stream()
            .filter(log -> node.wasAdded(log.id()))
            .map(log -> log.wanted().getFirst().node())
            .filter(it -> stored.get(it) < mean / 2)
            .toList();
    if (owed.isEmpty() || !uses.knowsEveryLog()) {
      return Stream.empty();
    }
    int taker = owed.get(node.host().random().nextInt(owed.size()));
    List<Exchange> all = new ArrayList<>();
    for (LogInfo small : logs) {
      for (ReplicaId ofSmall : followersOf(small).filter(it -> it.node() == taker).toList()) {
        logs.forEach(
            large ->
                followersOf(large).forEach(it -> all.add(new Exchange(large, it, small, ofSmall))));
      }
    }
    return all.stream()
        .filter(this::isWorthwhile)
        .sorted(Comparator.comparingLong(it -> -stored.get(it.ofLarge.node())));
  }

  private static Stream<ReplicaId> followersOf(LogInfo log) {
    return log.wanted().stream().skip(1);
  }

  /** It must narrow the gap by a quarter, and neither copy may take half of what is free. */
  private boolean isWorthwhile(Exchange it) {
    long gap = stored.get(it.ofLarge.node()) - stored.get(it.ofSmall.node());
    long moved = uses.storedBytes(it.large) - uses.storedBytes(it.small);
    return gap >= (long) LEAST_GAP_SEGMENTS * node.settings().log().segmentBytes()
        && Math.abs(gap - 2 * moved) <= gap * 3 / 4
        && 2 * uses.storedBytes(it.large) < uses.freeDiskBytes(it.ofSmall.node())
        && 2 * uses.storedBytes(it.small) < uses.freeDiskBytes(it.ofLarge.node());
  }
}
