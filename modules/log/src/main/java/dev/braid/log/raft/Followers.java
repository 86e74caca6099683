package dev.braid.log.raft;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.Point;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A leader's followers, and the sending of entries to them. MicroRaft says which; the bytes are
 * ours.
 */
final class Followers {
  /**
   * A commit is not worth a message of its own: followers learn of it with the next entry or
   * heartbeat. The controller's are told at once, since a starting client's read waits for them.
   */
  static final long QUIET_NANOS = 40 * Clock.MILLISECOND;

  /** A follower that fell silent so long before the other was not lost with it. */
  private static final long LOST_NANOS = Clock.SECOND;

  /** With the usual timeout after it, a leader that has gone deaf is still replaced within 5 s. */
  private static final long LAST_AWAITED_NANOS = 2 * Clock.SECOND;

  /** A full follower catches up on one log only if that takes at most this part of its space. */
  private static final int CATCH_UP_DIVISOR = 8;

  private final ReplicaContext context;
  private final Tail tail;
  private final Archive archive;
  private final Predicate<ReplicaId> mustWait;
  private final Consumer<Entry> onUnreadable;
  private final Map<ReplicaId, Follower> followers = new HashMap<>();

  /** The term in which the log commits without its full followers; or 0. */
  int leavingFullInTerm;

  Followers(
      ReplicaContext context,
      Tail tail,
      Archive archive,
      Predicate<ReplicaId> mustWait,
      Consumer<Entry> onUnreadable) {
    this.mustWait = mustWait;
    this.context = context;
    this.tail = tail;
    this.archive = archive;
    this.onUnreadable = onUnreadable;
  }

  Follower of(ReplicaId id) {
    return followers.computeIfAbsent(id, _ -> new Follower());
  }

  void sendEntries(ReplicaId to, AppendEntriesRequest request) {
    Follower follower = of(to);
    Point previous = new Point(request.getPreviousLogTerm(), request.getPreviousLogIndex());
    long flow = request.getFlowControlSequenceNumber();
    int count = request.getLogEntries().size();
    boolean onlyACommit =
        count == 0 && flow == 0 && context.nanos() - follower.sentAt < QUIET_NANOS;
    if (onlyACommit && context.log() != Ids.CONTROLLER_LOG) {
      return;
    }
    follower.sentAt = context.nanos();
    noteQuery(follower, request);
    Consumer<List<byte[]>> send =
        frames ->
            context.send(
                to,
                new LogMessage.Append(
                    request.getTerm(), previous, request.getCommitIndex(), flow, false, frames));
    Entry first = tail.entry(previous.index() + 1);
    follower.noRoom = count > 0 && lacksRoom(follower, request);
    if (follower.noRoom && previous.index() < archive.latest().point().index()) {
      // Its open segment may be what fills its disk, and only a refill can replace that.
      sendGap(to, request.getTerm(), archive.latest().point(), flow);
    } else if (count == 0
        || follower.loading
        || follower.unansweredTerm == request.getTerm()
        || isWithheldFrom(to)) {
      // Guard: MicroRaft would send the same entries every 100 ms, and jam a slow link for good.
      send.accept(List.of());
    } else if (first == null
        || (first.frame() == null && !archive.hasEntriesOf(first.segment()))
        || mayFillInAClosedSegment(follower, first)) {
      sendGap(to, request.getTerm(), archive.latest().point(), flow);
    } else {
      follower.loading = true;
      follower.unansweredTerm = request.getTerm();
      follower.unansweredFlow = flow;
      tail.load(
          first.index(),
          lastToSend(follower, first.index(), previous.index() + count),
          frames -> {
            follower.loading = false;
            if (!frames.isEmpty() && first.frame() == null && canSpare(follower)) {
              long rate = context.settings().paceBytesPerSecond();
              long pause =
                  follower.catchUp.pauseNanos(frames, tail.last().index(), context.nanos(), rate);
              context.loop().schedule(pause, () -> send.accept(frames));
            } else if (!frames.isEmpty()) {
              send.accept(frames);
            } else if (tail.holds(first.point())) {
              onUnreadable.accept(first);
            }
          });
    }
  }

  /** Our frames carry no query number, but a follower echoes the flow number, which only grows. */
  private static void noteQuery(Follower follower, AppendEntriesRequest request) {
    boolean isNew =
        follower.queryTerm != request.getTerm()
            || follower.query != request.getQuerySequenceNumber();
    if (isNew && request.getFlowControlSequenceNumber() > 0) {
      follower.query = request.getQuerySequenceNumber();
      follower.queryTerm = request.getTerm();
      follower.queryFlow = request.getFlowControlSequenceNumber();
    }
  }

  /** The query that began before the request to which this is the answer; or 0. */
  long queryOf(ReplicaId from, LogMessage.Appended answer) {
    Follower it = followers.get(from);
    return it != null && answer.term() == it.queryTerm && answer.flow() >= it.queryFlow
        ? it.query
        : 0;
  }

  /**
   * It would need all the rest of that segment before it could help a stalled log, and nobody has
   * kept that short. A refill takes only what fits.
   */
  private boolean mayFillInAClosedSegment(Follower follower, Entry first) {
    Checkpoint closed = archive.latest();
    int nextToBegin = first.segment() + (first.at() == 0 ? 0 : 1);
    return nextToBegin < closed.nextSegment()
        && !follower.space.equals(DiskSpace.UNKNOWN)
        && !follower.space.isFull()
        && !tail.fitsIn(
            first.index(),
            closed.point().index(),
            follower.space.availableBytes() / CATCH_UP_DIVISOR);
  }

  /** Its node's other logs may be catching up too, and each learns only afterwards of the rest. */
  private long lastToSend(Follower follower, long first, long last) {
    long bytes = follower.space.freeBytes() / CATCH_UP_DIVISOR;
    return Math.max(first, tail.lastWithin(first, last, bytes));
  }

  static long votersHeardSince(RaftState leader, long millis) {
    return leader.remoteVotingMembers().stream()
        .filter(it -> leader.leaderState().getFollowerState(it).responseTimestamp() >= millis)
        .count();
  }

  /**
   * Guard: a leader that has already lost one follower would step down when the other is slow. But
   * an election needs that one too, and several trips to it. So it has longer to answer.
   */
  Optional<ReplicaId> lastToAwait(List<ReplicaId> voters) {
    if (voters.size() != 2) {
      return Optional.empty();
    }
    long leadNanos = of(voters.getFirst()).heardAt - of(voters.getLast()).heardAt;
    ReplicaId last = leadNanos > 0 ? voters.getFirst() : voters.getLast();
    return Math.abs(leadNanos) > LOST_NANOS
            && context.nanos() - of(last).heardAt < LAST_AWAITED_NANOS
        ? Optional.of(last)
        : Optional.empty();
  }

  boolean isWithheldFrom(ReplicaId follower) {
    return of(follower).noRoom || mustWait.test(follower);
  }

  /**
   * A full follower gets entries only while the log refuses messages, and if it lacks few. Once the
   * log has stalled, that may be all of the open segment, which no refill can bring.
   */
  private boolean lacksRoom(Follower follower, AppendEntriesRequest request) {
    DiskSpace space = follower.space;
    if (!space.isFull()) {
      return false;
    }
    long previous = request.getPreviousLogIndex();
    long room = space.freeBytes() / CATCH_UP_DIVISOR;
    if (follower.awaited && previous >= archive.latest().point().index()) {
      room = Math.max(room, space.borrowableBytes());
    }
    boolean withhold =
        leavingFullInTerm == request.getTerm()
            || !tail.fitsIn(previous + 1, request.getCommitIndex(), room);
    context.marks().hit(withhold ? "log.full_follower_left_behind" : "log.reserve_used");
    return withhold;
  }

  /** Whether it is answering, and so is another, with which entries can commit. */
  private boolean canSpare(Follower follower) {
    long lately = context.nanos() - QUIET_NANOS;
    return follower.heardAt > lately
        && followers.values().stream().anyMatch(it -> it != follower && it.heardAt > lately);
  }

  /**
   * Guard: MicroRaft is never handed a snapshot. The follower fetches a checkpoint's files, syncs
   * them, and restarts from them.
   */
  void sendGap(ReplicaId to, int term, Point upTo, long flow) {
    context.send(to, new LogMessage.Append(term, upTo, upTo.index(), flow, true, List.of()));
  }
}
