package dev.braid.broker.lead;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.lane.Lanes;
import dev.braid.log.replica.Replica;

/** One Raft term as the leader of a log of lanes, and all that a leader's duties share. */
public record LeaderContext(
    NodeContext node,
    int log,
    int number,
    Replica replica,
    Lanes lanes,
    LeaderClock clock,
    Proposals proposals,
    Traces traces) {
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
    node.marks().hit(branch);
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
