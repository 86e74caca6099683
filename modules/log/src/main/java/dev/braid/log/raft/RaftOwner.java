package dev.braid.log.raft;

import dev.braid.log.DiskSpace;
import dev.braid.log.Point;
import dev.braid.log.Standing;
import dev.braid.log.store.Entry;
import dev.braid.protocol.model.ReplicaId;

/** What {@link Raft} asks of, and tells, its replica. */
public interface RaftOwner {
  /** Whether a candidate whose log ends there may have this replica's vote, or stand. */
  boolean mayElect(ReplicaId candidate, Point last);

  Standing standing();

  DiskSpace space();

  /** Whether its disk is free of the marker of a loss, which a new replica starts with. */
  boolean isIntact();

  /** Tells this replica's requests for votes from those that it made before a restart. */
  long nonce();

  /** Applied entries are committed, though after a restart MicroRaft does not yet know it. */
  long appliedIndex();

  /** The role, the leader or the commit index may have changed. */
  void onChange();

  /** The leader no longer has the entries that this replica lacks. */
  void onGap(ReplicaId leader);

  void onUnreadable(Entry entry);
}
