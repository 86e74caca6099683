package dev.braid.sim.raft;

import dev.braid.log.Members;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Stands in for the controller: every version of what it has known about one log. */
final class Directory {
  static final int LOG = 1;

  private final List<LogInfo> versions = new ArrayList<>();

  Directory(List<ReplicaId> founders) {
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

  /** As in the real controller, four voters are not recorded. */
  void onReport(int leader, int term, Members members) {
    LogInfo old = latest();
    List<ReplicaId> wanted = old.wanted().stream().map(it -> reconcile(it, members)).toList();
    LogInfo reported = new LogInfo(LOG, wanted, members.voters(), members.index(), leader, term);
    if (term >= old.term() && members.voters().size() <= 3 && !reported.equals(old)) {
      versions.add(reported);
    }
  }

  /** A node's voter is kept, and one that has been removed returns only as a new replica. */
  private ReplicaId reconcile(ReplicaId wanted, Members members) {
    boolean wasVoter = latest().voters().contains(wanted);
    return members.voters().stream()
        .filter(voter -> voter.node() == wanted.node())
        .findFirst()
        .orElse(wasVoter ? new ReplicaId(wanted.node(), versions.size()) : wanted);
  }

  /** Gives up on the new replica, which its leader may have promoted already. */
  void callOffReplacement() {
    want(latest().voters());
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
