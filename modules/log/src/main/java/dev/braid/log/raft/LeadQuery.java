package dev.braid.log.raft;

import io.microraft.QueryPolicy;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.Optional;
import java.util.function.Consumer;

/** MicroRaft's linearizable query, which proves a lead by heartbeats and writes nothing. */
final class LeadQuery {
  private LeadQuery() {}

  /**
   * Guard: with four voters MicroRaft is content with two answers, which the next membership's
   * majority need not include. So a query proves nothing while the members change.
   */
  static void ask(RaftNodeImpl node, Consumer<Boolean> proved) {
    RaftState state = node.state();
    long members = state.committedGroupMembers().getLogIndex();
    var _ =
        node.query("lead", QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
            .whenComplete(
                (_, failure) ->
                    proved.accept(
                        failure == null
                            && state.effectiveGroupMembers().getLogIndex() == members
                            && state.logReplicationQuorumSize()
                                >= state.leaderElectionQuorumSize()));
  }
}
