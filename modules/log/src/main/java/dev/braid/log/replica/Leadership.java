package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.LeaderFitness;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A leader's duties during one term, besides replication: leadership transfer and membership
 * changes. No membership change starts during a transfer.
 */
final class Leadership {
  private final Raft raft;
  private final Tail tail;
  private final FollowerProgress followers;
  private final LeadershipTransfer transfer;
  private final Membership membership;
  private long lastIndexAtTick;
  private long quorumAvailableBytes = Long.MAX_VALUE;

  Leadership(
      ReplicaContext context,
      Raft raft,
      Tail tail,
      List<ReplicaId> wanted,
      BooleanSupplier lacksFiles) {
    this.raft = raft;
    this.tail = tail;
    this.lastIndexAtTick = tail.last().index();
    this.followers = new FollowerProgress(context, raft);
    this.transfer = new LeadershipTransfer(context, raft, tail, followers, lacksFiles);
    this.membership = new Membership(context, raft, followers);
    // Four voters cannot survive the loss of any one zone, so finish a replacement at once.
    membership.setWanted(wanted);
  }

  /** Nothing may be proposed during a leadership transfer. */
  boolean isTransferring() {
    return transfer.isUnderWay();
  }

  FollowerProgress followers() {
    return followers;
  }

  long quorumAvailableBytes() {
    return quorumAvailableBytes;
  }

  /**
   * While a quorum of voters has room, the log accepts messages and leaves full followers behind.
   * Otherwise it refuses messages, and full followers use their reserves to commit the rest.
   */
  void reviewSpace(Members members, DiskSpace own) {
    List<ReplicaId> voters = members.voters();
    long withRoom =
        1 + followers.inSync().stream().filter(it -> voters.contains(it) && !isFull(it)).count();
    boolean enough = !own.isFull() && 2 * withRoom > voters.size();
    raft.leaveFullFollowersBehind(enough);
    quorumAvailableBytes = enough || !isAnyFull(voters) ? secondRoomiest(own) : 0;
  }

  private boolean isAnyFull(List<ReplicaId> voters) {
    return voters.stream().anyMatch(this::isFull);
  }

  private boolean isFull(ReplicaId peer) {
    return raft.follower(peer).space().isFull();
  }

  /** Any two disks commit, so this much fits even if the leader has to give way meanwhile. */
  private long secondRoomiest(DiskSpace own) {
    Stream<DiskSpace> peers =
        followers.inSync().stream()
            .map(peer -> raft.follower(peer).space())
            .filter(space -> !space.equals(DiskSpace.UNKNOWN));
    long[] ascending =
        Stream.concat(Stream.of(own), peers)
            .mapToLong(DiskSpace::availableBytes)
            .sorted()
            .toArray();
    return ascending[Math.max(0, ascending.length - 2)];
  }

  /** The commit index or a follower's progress may have changed. */
  void onChange(Members members) {
    membership.stepIfAtRest(members);
    if (transfer.isUnderWay()) {
      transfer.tryToFinish();
    }
  }

  void tick(Members members, List<ReplicaId> wanted, LeaderFitness own, boolean slowDisk) {
    followers.tick(members, lastIndexAtTick);
    transfer.observeLoad(lastIndexAtTick);
    lastIndexAtTick = tail.last().index();
    membership.setWanted(wanted);
    if (transfer.isUnderWay()) {
      transfer.abandonIfLate();
    } else if (!transfer.beginIfWorthwhile(members, wanted, own, slowDisk)) {
      membership.step(members);
    }
  }
}
