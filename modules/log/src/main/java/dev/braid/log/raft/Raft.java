package dev.braid.log.raft;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.DiskSpace;
import dev.braid.log.EntryId;
import dev.braid.log.LeaderFitness;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Commit;
import dev.braid.log.store.Entry;
import dev.braid.log.store.MemberChange;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.LeadershipTransferState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One MicroRaft node, behind a narrow interface. A comment that begins "Guard" names a flaw in
 * MicroRaft that the code below works around.
 *
 * <p>Writes return before their fsync, so that entries share fsyncs (group commit). Two rules make
 * that safe. Every {@link Outgoing} reply, and every vote that arrives, waits until all that was
 * written before it is synced. And a leader's own copy counts towards a commit only once it is
 * synced. So an entry commits once it is on any two disks, and a leader's slow disk delays nothing.
 */
public final class Raft {
  /** The callbacks from Raft to its replica. */
  public interface Owner {
    /** Whether a candidate (perhaps this replica) whose log ends there may have this vote. */
    boolean mayElect(ReplicaId candidate, EntryId last);

    LeaderFitness fitness();

    DiskSpace space();

    /** Whether the replica's disk has no loss marker. A new replica starts with one. */
    boolean isIntact();

    /** Distinguishes this replica's vote requests from those that it sent before a restart. */
    long nonce();

    /** Applied entries are committed, though after a restart MicroRaft does not yet know it. */
    long appliedIndex();

    /** The role, the leader or the commit index may have changed. */
    void onChange();

    /** The leader no longer has the entries that this replica lacks. */
    void onGap(ReplicaId leader);

    void onUnreadable(Entry entry);
  }

  private final ReplicaContext context;
  private final Tail tail;

  private final Owner owner;
  private final RaftScheduler scheduler;
  private final RaftStorage storage;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final RingGuard ringGuard;
  private final EarlyElection earlyElection;
  private final Followers followers;
  private final Outgoing outgoing;
  private long syncAskedUpTo;
  private boolean stopped;
  private boolean needsRestart;

  /** Null unless a learner has yet to acknowledge its promotion. */
  private @Nullable Promotion promotion;

  public Raft(ReplicaContext context, Tail tail, Archive archive, Owner owner) {
    this.context = context;
    this.tail = tail;

    this.owner = owner;
    this.followers =
        new Followers(context, tail, archive, this::mustWaitForEntries, this::onUnreadable);
    this.scheduler = new RaftScheduler(context, this::afterTasks, this::node);
    this.storage = new RaftStorage(tail, this::commitIndex, this::commit);
    this.outgoing = new Outgoing(context, this, owner, tail, storage, followers);
    int restored = tail.entriesAfter(archive.latest().point().index()).size();
    this.node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(context.log())
                .setRestoredState(storage.restore(context.self(), archive.latest()))
                .setConfig(RaftScheduler.config(context.settings(), restored))
                .setClock(scheduler)
                .setExecutor(scheduler)
                .setRandom(context.host().random())
                .setStore(storage)
                .setStateMachine(storage)
                .setTransport(outgoing)
                .setRaftNodeReportListener(this::onReport)
                .build();
    this.state = node.state();
    scheduler.observe(state.term(), true, false);
    this.ringGuard = new RingGuard(state.log());
    this.earlyElection = new EarlyElection(context, scheduler, node);
  }

  private RaftNodeImpl node() {
    return node;
  }

  private void onReport(RaftNodeReport report) {
    storage.guarded(
        () -> {
          RaftNodeReport.RaftNodeReportReason reason = report.getReason();
          check(reason != RaftNodeReport.RaftNodeReportReason.FATAL_FAILURE, "MicroRaft runs");
          if (reason == RaftNodeReport.RaftNodeReportReason.TAKE_SNAPSHOT) {
            ringGuard.afterSnapshot();
          }
        });
  }

  private void onUnreadable(Entry entry) {
    if (!stopped) {
      owner.onUnreadable(entry);
    }
  }

  public void start() {
    var _ = node.start();
  }

  public void stop() {
    stopped = true;
    scheduler.stop();
  }

  /** Whether this instance has stopped itself, and needs replacing on the same log. */
  public boolean needsRestart() {
    return needsRestart;
  }

  public boolean isLeader() {
    return state.role() == RaftRole.LEADER && !hasEnded();
  }

  /** Whether this instance has stopped, or its replica has been removed from the log. */
  public boolean hasEnded() {
    return stopped || node.getStatus() == RaftNodeStatus.TERMINATED;
  }

  public Optional<ReplicaId> leader() {
    return Optional.ofNullable(state.leader()).map(Endpoint::idOf);
  }

  /** The other replica that this one has voted for in this term, if any. */
  public Optional<ReplicaId> votedFor() {
    return Optional.ofNullable(state.votedEndpoint())
        .map(Endpoint::idOf)
        .filter(id -> !id.equals(context.self()));
  }

  /** Whether this replica has voted for another in an election that may still succeed. */
  boolean awaitsItsCandidate() {
    return votedFor().isPresent() && scheduler.isElecting();
  }

  public long commitIndex() {
    return Math.max(state.commitIndex(), owner.appliedIndex());
  }

  /** Raft's matchIndex for a follower. Call only on the leader. */
  public long matchIndex(ReplicaId id) {
    FollowerState progress = state.leaderState().getFollowerStateOrNull(new Endpoint(id));
    return progress == null ? 0 : progress.matchIndex();
  }

  /** Leader only. Uncommitted entries are left out, since a voter may still truncate them. */
  private Commit commit() {
    List<Commit.Synced> voters = new ArrayList<>();
    for (ReplicaId voter : Endpoint.idsOf(state.effectiveGroupMembers().getVotingMembers())) {
      long synced = voter.equals(context.self()) ? tail.durableIndex() : matchIndex(voter);
      voters.add(new Commit.Synced(voter.node(), Math.min(synced, commitIndex())));
    }
    return new Commit(commitIndex(), voters);
  }

  public Follower follower(ReplicaId id) {
    return followers.of(id);
  }

  /** Sets whether to withhold entries from full followers, until this term ends. */
  public void leaveFullFollowersBehind(boolean leave) {
    followers.leavingFullInTerm = leave ? state.term() : 0;
  }

  /** Whether this replica leads, with nothing uncommitted and no transfer in progress. */
  public boolean isAtRest() {
    return isLeader() && state.commitIndex() == tail.last().index() && transfer() == null;
  }

  public void propose(byte[] body) {
    check(isAtRest(), "one entry is proposed at a time");
    storage.proposing = body;
    check(isAccepted(node.replicate(Entry.Kind.DATA)), "a leader at rest takes an entry");
  }

  /** Does nothing, and returns false, while another change is uncommitted. */
  public boolean changeMembers(MemberChange.Step step, ReplicaId subject) {
    RaftGroupMembersState members = state.committedGroupMembers();
    if (members != state.effectiveGroupMembers() || transfer() != null) {
      return false;
    } else if (members.isVotingMember(new Endpoint(subject))) {
      check(members.votingMemberCount() == 4, "a voter leaves only after its replacement votes");
    } else if (step == MemberChange.Step.PROMOTE) {
      check(isAtRest() && members.votingMemberCount() == 3, "three voters at rest gain a fourth");
      EntryId entry = new EntryId(state.term(), tail.last().index() + 1);
      promotion = new Promotion(subject, entry, context.nanos());
    }
    boolean accepted =
        isAccepted(
            node.changeMembership(
                new Endpoint(subject), RaftStorage.modeOf(step), members.getLogIndex()));
    check(accepted || step != MemberChange.Step.PROMOTE, "a leader at rest takes a promotion");
    return accepted;
  }

  /** Guard: an exception in a call comes back as the cause of an ordinary refusal. */
  private boolean isAccepted(CompletableFuture<?> call) {
    if (call.isCompletedExceptionally() && call.exceptionNow().getCause() != null) {
      throw failure(call.exceptionNow());
    }
    return !call.isCompletedExceptionally();
  }

  private AssertionError failure(Throwable cause) {
    return new AssertionError("log " + context.log() + " failed inside MicroRaft", cause);
  }

  /** Guard: a transfer to a target that lacks an entry blocks writes for a heartbeat period. */
  public void tryTransfer(ReplicaId target) {
    if (isAtRest() && matchIndex(target) == tail.last().index()) {
      var _ = isAccepted(node.transferLeadership(new Endpoint(target)));
    }
  }

  /** Null unless a leadership transfer is in progress. */
  private @Nullable LeadershipTransferState transfer() {
    return state.leadershipTransferState();
  }

  public void abandonTransfer() {
    state.completeLeadershipTransfer(new TimeoutException());
  }

  public void onRefused(int peer) {
    earlyElection.onRefused(peer);
  }

  public void receive(ReplicaId from, LogMessage.OfRaft message) {
    if (hasEnded()) {
      return;
    } else if (message instanceof LogMessage.RequestVote request && request.term() > state.term()) {
      earlyElection.onRequestVote(from);
    }
    switch (message) {
      case LogMessage.Append append -> onAppend(from, append);
      case LogMessage.Appended appended -> onAppended(from, appended);
      case LogMessage.Syncing syncing -> onSyncing(from, syncing);
      case LogMessage.Mismatched mismatched when isLeader() && mismatched.term() == state.term() ->
          onMismatched(from, mismatched);
      case LogMessage.RequestVote request when !owner.mayElect(from, request.last()) ->
          context.counters().hit("log.vote_withheld");
      case LogMessage.Vote vote when vote.preVote() && vote.term() > state.term() + 1 ->
          catchUpWith(vote.term());
      case LogMessage.Vote vote -> tail.whenDurable(() -> onVote(from, vote));
      case LogMessage.TakeOver _ when !owner.fitness().willing() ->
          context.counters().hit("log.lead_declined");
      default -> deliver(from, message, List.of());
    }
  }

  /** Call only once this replica's own vote is fsynced: the two are counted together. */
  private void onVote(ReplicaId from, LogMessage.Vote vote) {
    // Guard: a replica whose disk was rolled back may be a candidate twice in a term.
    if (vote.granted() && vote.nonce() != owner.nonce()) {
      context.counters().hit("log.stale_ballot");
    } else {
      deliver(from, vote, List.of());
    }
  }

  /** Guard: MicroRaft learns no term from a pre-vote, so the only electable log could lag. */
  private void catchUpWith(int term) {
    context.counters().hit("log.term_learned_on_trial");
    scheduler.execute(() -> node.toFollower(Math.max(term, state.term())));
  }

  private void deliver(ReplicaId from, LogMessage.OfRaft message, List<Entry> entries) {
    RaftMessage translated =
        MessageTranslator.incoming(context.log(), new Endpoint(from), message, entries);
    scheduler.execute(
        () -> {
          storage.arriving = entries;
          outgoing.inAnswerTo(message, state.term());
          node.handle(translated);
          scheduler.execute(() -> storage.arriving = List.of());
        });
  }

  private void onAppend(ReplicaId from, LogMessage.Append append) {
    List<Entry> entries = IncomingEntries.of(context, append, tail, owner.space());
    if (tail.syncDelayNanos() > Followers.QUIET_NANOS) {
      context.send(from, new LogMessage.Syncing(state.term()));
    }
    scheduler.onLeaderHeard();
    deliver(from, append, entries);
  }

  /** Guard: a leader would step down when both followers' disks stall, which no election fixes. */
  private void onSyncing(ReplicaId from, LogMessage.Syncing syncing) {
    if (isLeader() && syncing.term() == state.term()) {
      Optional.ofNullable(state.leaderState().getFollowerStateOrNull(new Endpoint(from)))
          .ifPresent(progress -> progress.responseReceived(-1, scheduler.millis()));
    }
  }

  private void onAppended(ReplicaId from, LogMessage.Appended appended) {
    if (isLeader() && appended.term() == state.term()) {
      follower(from).onAppended(appended, context.nanos());
    }
    if (isLeader() && wouldCommitOnAMinority()) {
      context.counters().hit("log.commit_awaits_three");
      tail.whenDurable(() -> countCopy(from, appended));
    } else {
      countCopy(from, appended);
    }
  }

  /**
   * Guard: with four voters MicroRaft commits on two copies, which the next membership's majority
   * need not include. So MicroRaft is not told of the leader's copy, and is told of a follower's
   * only once the leader's is synced. Its two copies are then three.
   */
  private boolean wouldCommitOnAMinority() {
    return state.logReplicationQuorumSize() < state.leaderElectionQuorumSize();
  }

  /** Guard: a leader that hears only a learner, or one voter of three, would block elections. */
  private boolean lacksMajority() {
    if (!isLeader() || state.remoteMembers().size() < 3 || isAtRest()) {
      return false;
    }
    long since = scheduler.millis() - RaftScheduler.LEADER_TIMEOUT_SECONDS * 1_000L;
    return 1 + Followers.votersHeardSince(state, since) < state.leaderElectionQuorumSize();
  }

  private void countCopy(ReplicaId from, LogMessage.Appended appended) {
    deliver(from, appended, List.of());
    if (isLeader()
        && matchIndex(from) > 0
        && matchIndex(from) < tail.last().index()
        && !followers.isWithheldFrom(from)) {
      // The follower can take more after this reply, but MicroRaft would wait for a heartbeat.
      scheduler.execute(() -> node.sendAppendEntriesRequest(new Endpoint(from)));
    }
  }

  /**
   * Guard: MicroRaft steps back one entry per RTT, and never below what a follower once had, though
   * its disk may since have been rolled back. So this jumps to an index that must match.
   */
  private void onMismatched(ReplicaId from, LogMessage.Mismatched mismatched) {
    FollowerState progress = state.leaderState().getFollowerStateOrNull(new Endpoint(from));
    if (progress != null) {
      long shared =
          tail.holds(mismatched.last())
              ? mismatched.last().index()
              : Math.min(mismatched.commitIndex(), tail.last().index());
      progress.matchIndex(Math.min(progress.matchIndex(), shared));
      progress.nextIndex(shared + 1);
      progress.responseReceived(mismatched.flow(), scheduler.millis());
      follower(from).sentAt = 0;
      follower(from).onAnswer(mismatched.flow());
      scheduler.execute(() -> node.sendAppendEntriesRequest(new Endpoint(from)));
    }
  }

  private void stepDown() {
    if (lacksMajority()) {
      node.toFollower(state.term());
    }
  }

  private void afterTasks() {
    if (storage.failure != null) {
      throw failure(storage.failure);
    } else if (promotion != null) {
      settlePromotion(promotion);
    } else if (isRingFull()) {
      context.counters().hit("log.ring_grown");
      stopForRestart();
    } else if (lacksMajority()) {
      context.loop().execute(() -> scheduler.execute(this::stepDown)); // Not within a proposal.
    }
    scheduler.observe(state.term(), state.leader() != null, isLeader());
    followers.observeCommit(commitIndex());
    if (isLeader()
        && tail.durableIndex() < tail.last().index()
        && syncAskedUpTo != tail.last().index()) {
      syncAskedUpTo = tail.last().index();
      tail.whenDurable(() -> scheduler.execute(this::countOwnCopy));
    } else if (!isLeader()) {
      syncAskedUpTo = 0;
    }
    if (!stopped || needsRestart) {
      owner.onChange();
    }
  }

  /**
   * Guard: a learner cannot be a candidate. If one voter's log has promoted it and it is ahead of
   * every survivor, it would also deny them its vote. So a learner gets no entries until this term
   * has a commit.
   */
  private boolean mustWaitForEntries(ReplicaId follower) {
    if (promotion != null) {
      return !follower.equals(promotion.learner());
    }
    Entry committed = tail.entry(state.commitIndex());
    return (committed == null || committed.point().term() != state.term())
        && !state.isVotingMember(new Endpoint(follower));
  }

  private void settlePromotion(Promotion pending) {
    if (state.term() > pending.entry().term()) {
      promotion = null; // A later leader may have counted this copy.
    } else if (isLeader() && matchIndex(pending.learner()) >= pending.entry().index()) {
      promotion = null;
      scheduler.execute(node::broadcastAppendEntriesRequest);
    } else if (!isLeader() || pending.hasTimedOut(context.nanos())) {
      check(tail.last().equals(pending.entry()), "nothing follows a withheld promotion");
      check(commitIndex() < pending.entry().index(), "a withheld promotion is uncommitted");
      context.counters().hit("log.promotion_dropped");
      stopForRestart();
      tail.truncateFrom(pending.entry().index());
      promotion = null;
    }
  }

  /**
   * Guard: each term that fails to commit adds an entry to MicroRaft's ring buffer, and once that
   * is full no leader can ever write another. A restart allocates a larger one.
   */
  private boolean isRingFull() {
    return state.log().availableCapacity() == 0;
  }

  private void stopForRestart() {
    stop();
    needsRestart = true;
  }

  private void countOwnCopy() {
    LeaderState leader = state.leaderState();
    if (leader != null
        && tail.durableIndex() > leader.flushedLogIndex()
        && !wouldCommitOnAMinority()) {
      leader.flushedLogIndex(tail.durableIndex());
      node.tryAdvanceCommitIndex();
    }
  }
}
