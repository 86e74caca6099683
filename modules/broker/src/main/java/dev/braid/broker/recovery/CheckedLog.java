package dev.braid.broker.recovery;

import dev.braid.broker.lane.Lanes;
import dev.braid.log.LogMessage;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.ReplicaId;

/** A replica of a log of lanes, as a {@link HistoryCheck} sees it. */
public interface CheckedLog {
  Replica replica();

  Lanes lanes();

  MembersCheck members();

  void onAside(ReplicaId from, LogMessage.Aside aside);

  boolean leads();

  /** Only while it leads. The task never runs if the term ends first. */
  void afterACommit(Runnable task);
}
