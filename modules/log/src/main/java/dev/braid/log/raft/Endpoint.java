package dev.braid.log.raft;

import dev.braid.protocol.model.ReplicaId;
import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;

/** A replica, as MicroRaft names it. */
record Endpoint(ReplicaId id) implements RaftEndpoint {
  static ReplicaId idOf(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).id;
  }

  static List<ReplicaId> idsOf(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(Endpoint::idOf).toList();
  }

  static List<RaftEndpoint> all(List<ReplicaId> ids) {
    return ids.stream().<RaftEndpoint>map(Endpoint::new).toList();
  }

  @Override
  public Object getId() {
    return id;
  }
}
