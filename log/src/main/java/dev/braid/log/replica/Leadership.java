package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Standing;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/**
 * What a leader does for its log during one term, besides replicating entries. It hands the lead to
 * a better replica, or changes the log's members. It begins no change during a hand-over.
 */
final class Leadership {
  private final Tail tail;
  private final FollowerProgress followers;
  private final HandOver handOver;
  private final Membership membership;
  private long lastIndexAtTick;

  Leadership(ReplicaContext context, Raft raft, Tail tail) {
    this.tail = tail;
    this.lastIndexAtTick = tail.last().index();
    this.followers = new FollowerProgress(context, raft);
    this.handOver = new HandOver(context, raft, tail, followers);
    this.membership = new Membership(context, raft, followers);
  }

  /** While it is, nothing may be proposed. */
  boolean isHandingOver() {
    return handOver.isUnderWay();
  }

  FollowerProgress followers() {
    return followers;
  }

  /** The commit index or a follower's progress may have changed. */
  void onChange(Members members) {
    membership.stepIfAtRest(members);
    if (handOver.isUnderWay()) {
      handOver.tryToFinish();
    }
  }

  void tick(Members members, List<ReplicaId> wanted, Standing own, boolean slowDisk) {
    followers.tick(members, lastIndexAtTick);
    handOver.observeLoad(lastIndexAtTick);
    lastIndexAtTick = tail.last().index();
    membership.setWanted(wanted);
    if (handOver.isUnderWay()) {
      handOver.abandonIfLate();
    } else if (!handOver.beginIfWorthwhile(members, wanted, own, slowDisk)) {
      membership.step(members);
    }
  }
}
