package dev.braid.log;

import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.stream.Stream;

/** A log's replicas, as of the entry at {@code index}. */
public record Members(long index, List<ReplicaId> voters, List<ReplicaId> learners) {
  public List<ReplicaId> all() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }
}
