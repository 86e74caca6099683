package dev.braid.broker.lead;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.lane.Lanes;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/** The state that a leader's components share, for one Raft term of a log of lanes. */
public record LeaderContext(
    NodeContext node,
    int log,
    int number,
    Replica replica,
    Lanes lanes,
    LeaderClock clock,
    Proposals proposals) {
  public long nanos() {
    return node.nanos();
  }

  public ClusterMetadata metadata() {
    return node.metadata();
  }

  public Tuning tuning() {
    return node.tuning();
  }

  public void mark(String branch) {
    node.counters().hit(branch);
  }

  /** The nodes that have, or are about to have, a replica of the log. */
  public List<Integer> replicaNodes() {
    return replica.views().stream()
        .flatMap(members -> members.all().stream())
        .map(ReplicaId::node)
        .distinct()
        .toList();
  }

  public boolean isOver() {
    return proposals.isClosed();
  }

  /** The time by the log's clock, which never goes back when the leader changes. */
  public long logMillis() {
    return clock.now().timeMillis();
  }

  /** Runs the task after a delay, unless the term is over by then. */
  public void schedule(long delayNanos, Runnable task) {
    node.loop()
        .schedule(
            delayNanos,
            () -> {
              if (!isOver()) {
                task.run();
              }
            });
  }
}
