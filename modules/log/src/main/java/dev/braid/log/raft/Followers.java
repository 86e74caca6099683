package dev.braid.log.raft;

import dev.braid.log.DiskSpace;
import dev.braid.log.EntryId;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Sends a leader's entries to its followers. MicroRaft chooses the entries, and this class loads
 * their bytes.
 */
final class Followers {
  /**
   * A commit is not worth a message of its own: followers learn of it with the next entry or
   * heartbeat.
   */
  static final long QUIET_NANOS = 40 * Clock.MILLISECOND;

  /** A log that has waited this long for a commit needs its full followers to catch up. */
  private static final long STALL_NANOS = Clock.SECOND;

  /**
   * Before a stall, a full follower may use only this fraction of the reserve that it could borrow:
   * enough to keep up.
   */
  private static final int KEEP_UP_DIVISOR = 64;

  private final ReplicaContext context;
  private final Tail tail;
  private final Archive archive;
  private final Predicate<ReplicaId> mustWait;
  private final Consumer<Entry> onUnreadable;
  private final Map<ReplicaId, Follower> followers = new HashMap<>();

  /** The term in which the log commits without its full followers; or 0. */
  int leavingFullInTerm;

  private long commitIndex;
  private long progressedAt;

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
    EntryId previous = new EntryId(request.getPreviousLogTerm(), request.getPreviousLogIndex());
    long flow = request.getFlowControlSequenceNumber();
    int count = request.getLogEntries().size();
    if (count == 0 && flow == 0 && context.nanos() - follower.sentAt < QUIET_NANOS) {
      return;
    }
    follower.sentAt = context.nanos();
    Consumer<List<byte[]>> send =
        frames ->
            context.send(
                to,
                new LogMessage.Append(
                    request.getTerm(),
                    previous,
                    request.getCommitIndex(),
                    flow,
                    false,
                    isStalled() || (follower.space.isFull() && !follower.noRoom),
                    frames));
    Entry first = tail.entry(previous.index() + 1);
    follower.noRoom = count > 0 && lacksRoom(follower.space, request);
    if (follower.noRoom && previous.index() < archive.latest().point().index()) {
      // The open segment may be what fills the follower's disk; only a snapshot replaces it.
      sendGap(to, request.getTerm(), archive.latest().point(), flow);
    } else if (count == 0
        || follower.loading
        || follower.unansweredTerm == request.getTerm()
        || isWithheldFrom(to)) {
      // Guard: MicroRaft would send the same entries every 100 ms, and saturate a slow link
      // forever.
      send.accept(List.of());
    } else if (first == null || (first.frame() == null && !archive.hasEntriesOf(first.segment()))) {
      sendGap(to, request.getTerm(), archive.latest().point(), flow);
    } else {
      follower.loading = true;
      follower.unansweredTerm = request.getTerm();
      follower.unansweredFlow = flow;
      tail.load(
          first.index(),
          previous.index() + count,
          frames -> {
            follower.loading = false;
            if (!frames.isEmpty() && first.frame() == null && canSpare(follower)) {
              context
                  .loop()
                  .schedule(CatchUp.pauseNanos(context, frames), () -> send.accept(frames));
            } else if (!frames.isEmpty()) {
              send.accept(frames);
            } else if (tail.holds(first.point())) {
              onUnreadable.accept(first);
            }
          });
    }
  }

  void observeCommit(long index) {
    if (index != commitIndex || index == tail.last().index()) {
      commitIndex = index;
      progressedAt = context.nanos();
    }
  }

  private boolean isStalled() {
    return context.nanos() - progressedAt > STALL_NANOS;
  }

  static long votersHeardSince(RaftState leader, long millis) {
    return leader.remoteVotingMembers().stream()
        .filter(it -> leader.leaderState().getFollowerState(it).responseTimestamp() >= millis)
        .count();
  }

  boolean isWithheldFrom(ReplicaId follower) {
    return of(follower).noRoom || mustWait.test(follower);
  }

  /**
   * A full follower gets entries only while the log refuses messages, and if all the entries that
   * it lacks fit.
   */
  private boolean lacksRoom(DiskSpace space, AppendEntriesRequest request) {
    if (!space.isFull()) {
      return false;
    }
    boolean withhold =
        (leavingFullInTerm == request.getTerm() && !isStalled()) || !fitsReserve(space, request);
    context.counters().hit(withhold ? "log.full_follower_left_behind" : "log.reserve_used");
    return withhold;
  }

  /**
   * If the follower lacks more than a segment, a snapshot that defers old segments uses less of the
   * reserve.
   */
  private boolean fitsReserve(DiskSpace space, AppendEntriesRequest request) {
    long next = request.getPreviousLogIndex() + 1;
    long committed = request.getCommitIndex();
    long bytes = space.borrowableBytes();
    long forCommitted = isStalled() ? bytes : bytes / KEEP_UP_DIVISOR;
    if (next <= archive.latest().point().index()) {
      forCommitted = Math.min(forCommitted, context.settings().segmentBytes());
    }
    Entry uncommitted = tail.entry(Math.max(next, committed + 1));
    return tail.fitsIn(next, committed, forCommitted)
        && (uncommitted == null
            || uncommitted.length() <= space.smallEntryBytes()
            || tail.fitsIn(next, uncommitted.index(), bytes));
  }

  /** Whether this follower is responsive, and so is another one, with which entries can commit. */
  private boolean canSpare(Follower follower) {
    long lately = context.nanos() - QUIET_NANOS;
    return !isStalled()
        && follower.heardAt > lately
        && followers.values().stream().anyMatch(it -> it != follower && it.heardAt > lately);
  }

  /**
   * Guard: MicroRaft is never handed a snapshot. The follower fetches a checkpoint's files, syncs
   * them, and restarts from them.
   */
  void sendGap(ReplicaId to, int term, EntryId upTo, long flow) {
    context.send(
        to, new LogMessage.Append(term, upTo, upTo.index(), flow, true, isStalled(), List.of()));
  }
}
