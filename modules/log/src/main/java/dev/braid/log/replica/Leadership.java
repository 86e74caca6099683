package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Standing;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a leader does for its log during one term, besides replicating entries. It hands the lead to
 * a better replica, or changes the log's members. It begins no change during a hand-over.
 */
final class Leadership {
  /**
   * Each segment costs a checkpoint, so none is closed early at less than this part of its size.
   */
  private static final int LEAST_SEGMENT_DIVISOR = 16;

  /** However small the reserve, a log with one full follower still commits in batches. */
  private static final int LEAST_QUEUE_BYTES = 128 << 10;

  private final long segmentBytes;
  private final Raft raft;
  private final Tail tail;
  private final FollowerProgress followers;
  private final LeadershipTransfer transfer;
  private final Membership membership;
  private long lastIndexAtTick;
  private boolean quorumHasRoom = true;
  private long availableBytes = Long.MAX_VALUE;
  private VotersRoom room = VotersRoom.UNKNOWN;

  /** The least that any voter which is full or behind could borrow in order to catch up. */
  private long borrowableBytes = Long.MAX_VALUE;

  // Where the log ended when every voter was last keeping up, or else as this term began.
  private int sharedSegment;
  private int sharedBytes;

  /** What a full disk could borrow, while some voter is out of sync. */
  private long borrowableIfFull = Long.MAX_VALUE;

  Leadership(ReplicaContext context, Raft raft, Tail tail) {
    this.segmentBytes = context.settings().segmentBytes();
    this.raft = raft;
    this.tail = tail;
    this.lastIndexAtTick = tail.last().index();
    this.sharedSegment = tail.openSegment();
    this.sharedBytes = tail.openBytes();
    this.followers = new FollowerProgress(context, raft);
    this.transfer = new LeadershipTransfer(context, raft, tail, followers);
    this.membership = new Membership(context, raft, followers);
  }

  /** While it is, nothing may be proposed. */
  boolean isHandingOver() {
    return transfer.isUnderWay();
  }

  FollowerProgress followers() {
    return followers;
  }

  boolean quorumHasRoom() {
    return quorumHasRoom;
  }

  long availableBytes() {
    return availableBytes;
  }

  VotersRoom room() {
    return room;
  }

  /**
   * While a quorum of voters has room, the log takes messages and leaves full followers behind.
   * Otherwise it refuses messages, and full followers use their reserves to commit the rest.
   */
  void reviewSpace(Members members, DiskSpace own, int replicasPerNode) {
    List<ReplicaId> voters = members.voters();
    Predicate<ReplicaId> isFull = peer -> raft.follower(peer).space().isFull();
    long withRoom =
        1 + followers.inSync().stream().filter(voters::contains).filter(isFull.negate()).count();
    boolean enough = !own.isFull() && 2 * withRoom > voters.size();
    quorumHasRoom = enough || voters.stream().noneMatch(isFull);
    raft.leaveFullFollowersBehind(enough);
    long[] ofFollowers =
        followers.inSync().stream()
            .map(peer -> raft.follower(peer).space())
            .filter(space -> !space.equals(DiskSpace.UNKNOWN))
            .mapToLong(DiskSpace::availableBytes)
            .sorted()
            .toArray();
    int count = ofFollowers.length;
    availableBytes =
        Math.min(own.availableBytes(), count == 0 ? Long.MAX_VALUE : ofFollowers[count - 1]);
    room =
        new VotersRoom(
            Math.max(availableBytes, count < 2 ? 0 : ofFollowers[count - 2]),
            mostQueuedBytes(voters, replicasPerNode));
    borrowableBytes =
        voters.stream()
            .filter(peer -> enough && (isFull.test(peer) || !followers.inSync().contains(peer)))
            .map(peer -> raft.follower(peer).space())
            .filter(space -> !space.equals(DiskSpace.UNKNOWN))
            .mapToLong(DiskSpace::borrowableBytes)
            .min()
            .orElse(Long.MAX_VALUE);
    if (hasAllOthers(followers.keepingUp(), voters)) {
      sharedSegment = tail.openSegment();
      sharedBytes = tail.openBytes();
    }
    borrowableIfFull =
        enough && own.reserveBytes() > 0 && !hasAllOthers(followers.inSync(), voters)
            ? new DiskSpace(own.reserveBytes(), own.reserveBytes()).borrowableBytes()
            : Long.MAX_VALUE;
  }

  /** With as much again in flight, all of a full node's logs then take half of its reserve. */
  private long mostQueuedBytes(List<ReplicaId> voters, int replicasPerNode) {
    long bytes =
        voters.stream()
            .map(peer -> raft.follower(peer).space())
            .filter(space -> !space.equals(DiskSpace.UNKNOWN))
            .mapToLong(it -> it.availableBytes() + it.reserveBytes() / (4L * replicasPerNode))
            .min()
            .orElse(Long.MAX_VALUE);
    return Math.max(LEAST_QUEUE_BYTES, bytes);
  }

  private static boolean hasAllOthers(List<ReplicaId> followers, List<ReplicaId> voters) {
    return followers.stream().filter(voters::contains).count() >= voters.size() - 1;
  }

  /**
   * How large the open segment may grow, so that all of a full node's replicas can catch up at once
   * if another node is lost. Each then keeps the rest of the segment that it had open, and the
   * leader's open one. One at a time, they also need room for a copy of the first.
   *
   * <p>A voter's disk may fill while it is away, so the segment that it had open is always cut
   * short.
   */
  long mostOpenBytes(int replicasPerNode) {
    long most = shareOf(borrowableBytes, replicasPerNode);
    return tail.openSegment() == sharedSegment
        ? Math.min(most, sharedBytes + shareOf(borrowableIfFull, replicasPerNode))
        : most;
  }

  private long shareOf(long borrowable, int replicasPerNode) {
    long share = (borrowable - segmentBytes) / (2 * replicasPerNode);
    return Math.max(segmentBytes / LEAST_SEGMENT_DIVISOR, share);
  }

  /** The commit index or a follower's progress may have changed. */
  void onChange(Members members) {
    membership.stepIfAtRest(members);
    if (transfer.isUnderWay()) {
      transfer.tryToFinish();
    }
  }

  void tick(Members members, List<ReplicaId> wanted, Standing own, boolean slowDisk) {
    followers.tick(members, lastIndexAtTick);
    raft.awaitLastFollower();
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
