package dev.braid.broker.lead;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.lane.Lanes;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;

/** One Raft term as the leader of a log of lanes, and all that a leader's duties share. */
public record LeaderContext(
    LogContext node,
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

  /** The node that leads a log, as far as is known here; or else a number that no other has. */
  public int leaderOf(int other) {
    int leader =
        other == log ? node.id() : metadata().log(other).map(LogInfo::leader).orElse(Ids.NO_NODE);
    return leader == Ids.NO_NODE ? -other : leader;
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
