package dev.braid.log.raft;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.LogMessage;
import dev.braid.log.Point;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Commit;
import dev.braid.log.store.Entry;
import dev.braid.log.store.MemberChange;
import dev.braid.log.store.Tail;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.MalformedException;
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
import java.util.function.Consumer;

/**
 * One MicroRaft node, behind a narrow interface. A comment that begins "Guard" names a flaw of
 * MicroRaft's that the code below it closes.
 *
 * <p>Writes return before they are synced, so that entries can share syncs. Two rules make that
 * safe. Every {@link Outgoing} reply, and every vote that arrives, waits until all that was written
 * before it is synced. And a leader's own copy counts towards a commit only once it is synced. So
 * any two disks commit, and a leader's slow disk delays nothing.
 */
public final class Raft {
  private final ReplicaContext context;
  private final Tail tail;

  private final RaftOwner owner;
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
  private Promotion promotion;

  public Raft(ReplicaContext context, Tail tail, Archive archive, RaftOwner owner) {
    this.context = context;
    this.tail = tail;

    this.owner = owner;
    this.followers =
        new Followers(context, tail, archive, this::mustWaitForEntries, this::onUnreadable);
    this.scheduler = new RaftScheduler(context, tail::whenDurable, this::afterTasks, this::node);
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

  /** Whether it has stopped itself, and should be replaced by a new one on the same log. */
  public boolean needsRestart() {
    return needsRestart;
  }

  public boolean isLeader() {
    return state.role() == RaftRole.LEADER && !hasEnded();
  }

  /** Stopped, or removed from its log. */
  public boolean hasEnded() {
    return stopped || node.getStatus() == RaftNodeStatus.TERMINATED;
  }

  public Optional<ReplicaId> leader() {
    return Optional.ofNullable(state.leader()).map(Endpoint::idOf);
  }

  /** Whom it has voted for in this term, other than itself. */
  public Optional<ReplicaId> votedFor() {
    return Optional.ofNullable(state.votedEndpoint())
        .map(Endpoint::idOf)
        .filter(id -> !id.equals(context.self()));
  }

  /** Whether it has voted for another in an election that may yet be won. */
  boolean awaitsItsCandidate() {
    return votedFor().isPresent() && scheduler.isElecting();
  }

  public long commitIndex() {
    return Math.max(state.commitIndex(), owner.appliedIndex());
  }

  /** Only while it leads. */
  public long matchIndex(ReplicaId id) {
    FollowerState progress = state.leaderState().getFollowerStateOrNull(new Endpoint(id));
    return progress == null ? 0 : progress.matchIndex();
  }

  /** Only while it leads. What is uncommitted is left out: a voter may yet cut that off. */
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

  /** For the rest of this term, or until told otherwise. */
  public void leaveFullFollowersBehind(boolean leave) {
    followers.leavingFullInTerm = leave ? state.term() : 0;
  }

  /** Whether it leads, with nothing uncommitted and no hand-over under way. */
  public boolean isAtRest() {
    return isLeader() && state.commitIndex() == tail.last().index() && transfer() == null;
  }

  public void propose(Entry.Kind kind, ByteWriter body) {
    check(isAtRest(), "one entry is proposed at a time");
    storage.proposing = body;
    check(isAccepted(node.replicate(kind)), "a leader at rest takes an entry");
  }

  public void proveLead(Consumer<Boolean> proved) {
    LeadQuery.ask(node, it -> context.loop().execute(() -> proved.accept(it)));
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
      Point entry = new Point(state.term(), tail.last().index() + 1);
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

  /**
   * Guard: unless the target has every entry, a transfer refuses writes for a whole heartbeat
   * period.
   */
  public void tryTransfer(ReplicaId target) {
    if (isAtRest() && matchIndex(target) == tail.last().index()) {
      var _ = isAccepted(node.transferLeadership(new Endpoint(target)));
    }
  }

  /** Null unless a hand-over is under way. */
  private LeadershipTransferState transfer() {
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
    } else if (message instanceof LogMessage.RequestVote request) {
      earlyElection.onRequestVote(from, request, tail.last());
    }
    switch (message) {
      case LogMessage.Append append -> onAppend(from, append);
      case LogMessage.Appended appended -> onAppended(from, appended);
      case LogMessage.Syncing syncing -> onSyncing(from, syncing);
      case LogMessage.Mismatched mismatched when isLeader() && mismatched.term() == state.term() ->
          onMismatched(from, mismatched);
      case LogMessage.RequestVote request when !owner.mayElect(from, request.last()) ->
          context.marks().hit("log.vote_withheld");
      case LogMessage.Vote vote when vote.preVote() && vote.term() > state.term() + 1 ->
          catchUpWith(vote.term());
      case LogMessage.Vote vote -> tail.whenDurable(() -> onVote(from, vote));
      case LogMessage.TakeOver _ when !owner.standing().willing() ->
          context.marks().hit("log.lead_declined");
      default -> hand(from, message, List.of());
    }
  }

  /** Only once this replica's own vote is synced, since the two are counted together. */
  private void onVote(ReplicaId from, LogMessage.Vote vote) {
    // Guard: a replica whose disk was rolled back may stand twice in a term.
    if (vote.granted() && vote.nonce() != owner.nonce()) {
      context.marks().hit("log.stale_ballot");
    } else {
      hand(from, vote, List.of());
    }
  }

  /**
   * Guard: MicroRaft learns no term from a pre-vote, so the only electable log could stay behind.
   */
  private void catchUpWith(int term) {
    context.marks().hit("log.term_learned_on_trial");
    scheduler.execute(() -> node.toFollower(Math.max(term, state.term())));
  }

  private void hand(ReplicaId from, LogMessage.OfRaft message, List<Entry> entries) {
    long query = message instanceof LogMessage.Appended it ? followers.queryOf(from, it) : 0;
    RaftMessage translated =
        Translation.incoming(context.log(), new Endpoint(from), message, entries, query);
    scheduler.execute(
        () -> {
          storage.arriving = entries;
          outgoing.inAnswerTo(message, state.term());
          node.handle(translated);
          scheduler.execute(() -> storage.arriving = List.of());
        });
  }

  private void onAppend(ReplicaId from, LogMessage.Append append) {
    List<Entry> entries = new ArrayList<>(append.frames().size());
    for (byte[] frame : append.frames()) {
      entries.add(Entry.parse(context.log(), frame));
      if (entries.getLast().index() != append.previous().index() + entries.size()) {
        throw new MalformedException("an append's entries are not in order");
      }
    }
    if (tail.syncDelayNanos() > Followers.QUIET_NANOS) {
      context.send(from, new LogMessage.Syncing(state.term()));
    }
    scheduler.onLeaderHeard();
    hand(from, append, entries);
    earlyElection.onLeaderHeard();
  }

  /** Guard: a leader would step down when both followers' disks stall, which no election mends. */
  private void onSyncing(ReplicaId from, LogMessage.Syncing syncing) {
    if (isLeader() && syncing.term() == state.term()) {
      countAsHeard(from);
    }
  }

  /** At each tick while it leads. */
  public void awaitLastFollower() {
    if (isLeader()) {
      followers
          .lastToAwait(Endpoint.idsOf(state.remoteVotingMembers()))
          .ifPresent(this::countAsHeard);
    }
  }

  private void countAsHeard(ReplicaId follower) {
    Optional.ofNullable(state.leaderState().getFollowerStateOrNull(new Endpoint(follower)))
        .ifPresent(progress -> progress.responseReceived(-1, scheduler.millis()));
  }

  private void onAppended(ReplicaId from, LogMessage.Appended appended) {
    if (isLeader() && appended.term() == state.term()) {
      follower(from).onAppended(appended, context.nanos());
    }
    if (isLeader() && (wouldCommitOnAMinority() || follower(from).sharesItsMachine)) {
      context.marks().hit("log.commit_awaits_three");
      tail.whenDurable(() -> countCopy(from, appended));
    } else {
      countCopy(from, appended);
    }
  }

  /**
   * Guard: with four voters MicroRaft commits on two copies, which the next membership's majority
   * need not include. So it is not told of the leader's copy, and is told of a follower's only once
   * the leader's is synced. Its two copies are then three.
   */
  private boolean wouldCommitOnAMinority() {
    return state.logReplicationQuorumSize() < state.leaderElectionQuorumSize();
  }

  /** Guard: it would lead on with just a learner, or one voter of three, and block elections. */
  private boolean lacksMajority() {
    if (!isLeader() || state.remoteMembers().size() < 3 || isAtRest()) {
      return false;
    }
    long since = scheduler.millis() - RaftScheduler.LEADER_TIMEOUT_SECONDS * 1_000L;
    return 1 + Followers.votersHeardSince(state, since) < state.leaderElectionQuorumSize();
  }

  private void countCopy(ReplicaId from, LogMessage.Appended appended) {
    hand(from, appended, List.of());
    if (isLeader()
        && matchIndex(from) > 0
        && matchIndex(from) < tail.last().index()
        && !followers.isWithheldFrom(from)) {
      // The answer to a resend frees the follower, but MicroRaft would wait for a heartbeat.
      scheduler.execute(() -> node.sendAppendEntriesRequest(new Endpoint(from)));
    }
  }

  /**
   * Guard: MicroRaft steps back one entry a round trip, and never below what a follower once had,
   * though its disk may since have been rolled back. Go straight to a point that must match.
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
      settlePromotion();
    } else if (isRingFull()) {
      context.marks().hit("log.ring_grown");
      stopForRestart();
    } else if (lacksMajority()) {
      context.loop().execute(() -> scheduler.execute(this::stepDown)); // Not within a proposal.
    }
    scheduler.observe(state.term(), state.leader() != null, isLeader());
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
   * Guard: a learner cannot stand, and once promoted in one voter's log would refuse its vote if it
   * were ahead of every survivor. So it is sent nothing until this term has a commit.
   */
  private boolean mustWaitForEntries(ReplicaId follower) {
    if (promotion != null) {
      return !follower.equals(promotion.learner());
    }
    Entry committed = tail.entry(state.commitIndex());
    return (committed == null || committed.point().term() != state.term())
        && !state.isVotingMember(new Endpoint(follower));
  }

  private void settlePromotion() {
    if (state.term() > promotion.entry().term()) {
      promotion = null; // A later leader may have counted this copy.
    } else if (isLeader() && matchIndex(promotion.learner()) >= promotion.entry().index()) {
      promotion = null;
      scheduler.execute(node::broadcastAppendEntriesRequest);
    } else if (!isLeader() || promotion.hasTimedOut(context.nanos())) {
      check(tail.last().equals(promotion.entry()), "nothing follows a withheld promotion");
      check(commitIndex() < promotion.entry().index(), "a withheld promotion is uncommitted");
      context.marks().hit("log.promotion_dropped");
      stopForRestart();
      tail.truncateFrom(promotion.entry().index());
      promotion = null;
    }
  }

  /**
   * Guard: each term that fails to commit adds an entry to MicroRaft's ring, and once that is full
   * no leader can ever write another. A restart allocates a larger one.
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
