package dev.braid.sim.raft;

import dev.braid.log.Members;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Stands in for the controller: every version of what it has known about one log. */
final class ClusterMetadata {
  static final int LOG = 1;

  private final List<LogInfo> versions = new ArrayList<>();

  ClusterMetadata(List<ReplicaId> founders) {
    // Version 0 would mean that there is no directory yet, as only the controller's founders see.
    versions.addAll(Collections.nCopies(2, LogInfo.founding(LOG, founders)));
  }

  int version() {
    return versions.size() - 1;
  }

  LogInfo at(int version) {
    return versions.get(version);
  }

  LogInfo latest() {
    return versions.getLast();
  }

  void onReport(int leader, int term, Members members) {
    LogInfo reported =
        new LogInfo(LOG, latest().wanted(), members.voters(), members.index(), leader, term);
    if (term >= latest().term() && !reported.equals(latest())) {
      versions.add(reported);
    }
  }

  /** Wants a new replica on the node, in place of the one at that index. */
  void replace(int index, int node) {
    List<ReplicaId> wanted = new ArrayList<>(latest().wanted());
    wanted.set(index, new ReplicaId(node, versions.size()));
    want(wanted);
  }

  void preferAnotherLeader() {
    List<ReplicaId> wanted = new ArrayList<>(latest().wanted());
    Collections.rotate(wanted, 1);
    want(wanted);
  }

  private void want(List<ReplicaId> wanted) {
    versions.add(latest().withWanted(wanted));
  }
}
