package dev.braid.broker.recovery;

import dev.braid.broker.controller.Controller;
import dev.braid.log.replica.Replica;
import java.util.Optional;
import java.util.stream.Stream;

/** A node's replicas, as recovery sees them. */
public interface HostedReplicas {
  Stream<Replica> all();

  Optional<Controller> controller();

  void closeAll();

  ReplicaFolders folders();
}
