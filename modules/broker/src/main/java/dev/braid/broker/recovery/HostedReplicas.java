package dev.braid.broker.recovery;

import dev.braid.broker.controller.Controller;
import dev.braid.protocol.model.NodeReport;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A node's replicas, as recovery sees them. */
public interface HostedReplicas {

  Optional<Controller> controller();

  /** Calls back with what each was, once all have stopped. */
  void closeAll(Consumer<List<NodeReport.OfReplica>> closed);

  ReplicaFolders folders();
}
