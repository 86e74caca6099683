package dev.braid.log.replica;

import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Which of a replica's peers take no part in its log, as far as it can tell. */
final class Absences {
  /** A leader probes a follower after this much silence, and calls it absent after as much more. */
  private static final long SILENT_NANOS = 300 * Clock.MILLISECOND;

  private static final class Peer {
    long heardAt;
    long probedSince;
    boolean probed;
  }

  private final ReplicaContext context;
  private final Map<ReplicaId, Peer> peers = new TreeMap<>();

  Absences(ReplicaContext context) {
    this.context = context;
  }

  /** Says whether it was being probed. */
  boolean onPresent(ReplicaId id) {
    Peer peer = peers.computeIfAbsent(id, _ -> new Peer());
    boolean probed = peer.probed;
    peer.heardAt = context.nanos();
    peer.probed = false;
    return probed;
  }

  /** Says whether that is new. */
  boolean suspect(ReplicaId id) {
    Peer peer = peers.computeIfAbsent(id, _ -> new Peer());
    boolean isNew = !peer.probed && !id.equals(context.self());
    if (isNew) {
      peer.probed = true;
      peer.probedSince = context.nanos();
    }
    return isNew;
  }

  boolean isSilent(ReplicaId id) {
    return !peers.containsKey(id) || context.nanos() - peers.get(id).heardAt > SILENT_NANOS;
  }

  boolean isAbsent(ReplicaId id) {
    Peer peer = peers.get(id);
    return peer != null && peer.probed && context.nanos() - peer.probedSince >= SILENT_NANOS;
  }

  /** Those that should be probed. */
  List<ReplicaId> suspects() {
    return peers.keySet().stream().filter(it -> peers.get(it).probed).toList();
  }

  void retain(Predicate<ReplicaId> keep) {
    peers.keySet().removeIf(keep.negate());
  }
}
