package dev.braid.broker.recovery;

import dev.braid.log.replica.Replica;
import java.util.stream.Stream;

/** A node's replicas, as recovery sees them. */
public interface HostedReplicas {
  Stream<Replica> all();

  void closeAll();

  ReplicaFolders folders();
}
