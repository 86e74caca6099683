package dev.braid.log.replica;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.Point;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Standing;
import dev.braid.log.raft.Raft;
import dev.braid.log.raft.RaftOwner;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Tail;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Folder;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica from the time that its files have been read until they must be read again. */
final class OpenLog implements RaftOwner {
  private static final Logger LOG = LoggerFactory.getLogger(OpenLog.class);

  /** A leader whose disk is further behind than this stops taking entries. */
  private static final long UNSYNCED_BYTES = 32 << 20;

  /** How long the founders of a log leave its first election to the preferred one. */
  private static final long HEAD_START_NANOS = Clock.SECOND;

  /**
   * A disk is slow once a sync has been this late at {@link #SLOW_TICKS} ticks in a row. Ticks, and
   * not time, since to a loop that has stalled every sync looks late.
   */
  private static final long LATE_SYNC_NANOS = 100 * Clock.MILLISECOND;

  private static final int SLOW_TICKS = 10;

  private static final long IDLE_NANOS = Clock.SECOND;

  private static final long MOST_OPEN_NANOS = 3_600 * Clock.SECOND;

  /** What an open log asks of its replica. */
  interface Owner {
    List<ReplicaId> wanted();

    Standing standing();

    DiskSpace space();

    void onGap(ReplicaId leader);

    void onDamage(int segment);

    void onReplayed();
  }

  final Tail tail;
  final Archive archive;
  final Applier applier;
  final Scrubber scrubber;
  final FileServer server;
  final StateMachine machine;
  private final ReplicaContext context;
  private final RestartCheck restartCheck;
  private final Owner owner;
  private Raft raft;
  private long joinedAt;
  private int lateTicks;
  private long workedAt;

  /** Not null just while this replica leads, and has committed an entry of its term. */
  private Leadership leadership;

  /** Whether the state machine leads too. Until then, it only repairs its log. */
  private boolean serving;

  private StateMachine.Leave leave = StateMachine.Leave.GIVEN;
  private int servingTerm;
  private boolean settling;
  private boolean unsettled;

  OpenLog(
      ReplicaContext context,
      Tail tail,
      Folder bulk,
      Checkpoint checkpoint,
      RestartCheck restartCheck,
      StateMachine machine,
      Owner owner) {
    this.context = context;
    this.tail = tail;
    this.archive = new Archive(bulk, tail, checkpoint, machine);
    this.scrubber = new Scrubber(context, tail, archive, machine, owner::onDamage);
    this.server = new FileServer(context, archive, machine, scrubber::suspect);
    this.applier = new Applier(tail, archive, machine, this::onChange, this::onUnreadable);
    this.restartCheck = restartCheck;
    this.machine = machine;
    this.owner = owner;
  }

  /** Applies the entries that the log itself shows to have been committed. */
  void replay() {
    applier.applyUpTo(
        tail.entriesAfter(applier.applied().index()).stream()
            .mapToLong(Entry::commitIndex)
            .max()
            .orElse(0));
  }

  boolean hasJoined() {
    return raft != null;
  }

  /** Starts to take part, once the inquiry is over. */
  void join() {
    tail.setTerm(Math.max(tail.term(), restartCheck.term()));
    joinedAt = context.nanos();
    raft = new Raft(context, tail, archive, this);
    raft.start();
  }

  void stop() {
    applier.stop();
    archive.stop();
    scrubber.stop();
    if (raft != null) {
      raft.stop();
    }
    stepDown();
  }

  void receive(ReplicaId from, LogMessage.OfRaft message) {
    if (raft == null) {
      return;
    } else if (message instanceof LogMessage.Appended) {
      if (serving && shareAMachine(from, context.self()) && applier.members().voters().size() < 4) {
        return;
      }
      raft.follower(from).setSharesItsMachine(sharesAMachineWithAVoter(from));
    }
    raft.receive(from, message);
  }

  /**
   * A node may come back on the machine of a fellow voter. A follower on its leader's machine is
   * not counted while that serves (unless four voters need three copies), and two on another are
   * counted only once the leader's own copy is synced. The controller's log holds no messages, and
   * must form in order to report such a cluster.
   */
  private boolean shareAMachine(ReplicaId one, ReplicaId other) {
    return context.log() != Ids.CONTROLLER_LOG
        && one.node() != other.node()
        && context.machineOf().apply(one.node()).equals(context.machineOf().apply(other.node()));
  }

  /** Whether all that it has applied is on a second machine, or needs to be on none. */
  private boolean mayServe() {
    return !sharesAMachineWithAVoter(context.self())
        || applier.members().voters().stream()
            .filter(it -> !it.equals(context.self()) && !shareAMachine(it, context.self()))
            .anyMatch(it -> raft.matchIndex(it) >= appliedIndex());
  }

  private boolean hasLeave() {
    leave = machine.leaveToServe();
    return leave == StateMachine.Leave.GIVEN;
  }

  /** One that serves already has had a follower throughout. */
  private boolean isLeaveOverdue() {
    return leave == StateMachine.Leave.OVERDUE && !serving;
  }

  private boolean sharesAMachineWithAVoter(ReplicaId replica) {
    for (ReplicaId voter : applier.members().voters()) {
      if (shareAMachine(replica, voter)) {
        return true;
      }
    }
    return false;
  }

  /** Once synced, or a power cut could leave the asker waiting for an entry that nobody has. */
  void testify(ReplicaId to, long nonce, boolean lost, EpochFile epochs) {
    if (leadership != null && leadership.followers().isNewInquiry(nonce)) {
      forgetProgressOf(to.node());
    }
    var testimony = testimony(nonce, lost);
    epochs.whenSaved(() -> tail.whenDurable(() -> context.send(to, testimony)));
  }

  LogMessage.Testimony testimony(long nonce, boolean lost) {
    return new LogMessage.Testimony(
        nonce, tail.term(), tail.last(), applier.views(), lost, context.epochs().all());
  }

  /**
   * Whether the checkpoint's last entry is missing here. If so, nothing after it here was
   * committed, and the log may be replaced.
   */
  boolean lacks(Checkpoint checkpoint) {
    return appliedIndex() < checkpoint.point().index() && !tail.holds(checkpoint.point());
  }

  /** Whether it follows on from this log, and the disk has room for entries. */
  boolean canTake(LogMessage.Append append) {
    return hasJoined() && tail.holds(append.previous()) && !space().isFull();
  }

  private void forgetProgressOf(int node) {
    if (leadership != null) {
      applier.members().all().stream()
          .filter(it -> it.node() == node)
          .forEach(leadership.followers()::forget);
    }
  }

  void onRefused(int peer) {
    forgetProgressOf(peer);
    if (raft != null) {
      raft.onRefused(peer);
    }
  }

  void tick() {
    if (raft != null && raft.needsRestart()) {
      join();
    }
    leave = hasJoined() ? machine.leaveToServe() : leave;
    lateTicks = tail.syncDelayNanos() < LATE_SYNC_NANOS ? 0 : Math.min(lateTicks + 1, SLOW_TICKS);
    scrubber.tick(applier.members().all(), space(), leadership != null);
    scrubber.checkOpenFiles(appliedIndex());
    boolean awaitsCommit =
        raft != null && raft.isLeader() && raft.commitIndex() < tail.last().index();
    server.tick(awaitsCommit ? raft.commitIndex() + 1 : 0);
    if (raft != null && raft.isLeader()) {
      applier.members().voters().forEach(it -> raft.follower(it).setAwaited(server.isStalled()));
    }
    machine.compact(space());
    if (leader().isPresent() && applier.isDone() && restartCheck.isCoveredBy(tail.last())) {
      machine.audit();
    }
    if (leadership != null) {
      leadership.tick(applier.members(), owner.wanted(), ownStanding(), isDiskSlow());
      leadership.reviewSpace(applier.members(), space(), machine.replicasPerNode());
      closeIfDue();
      onChange();
    }
  }

  /**
   * Only closed segments are scrubbed whole. On a quiet log, damage would otherwise gather unseen
   * on every replica until they restart.
   */
  private void closeIfDue() {
    boolean due = tail.openNanos() > MOST_OPEN_NANOS || wouldBeTooLarge(0);
    if (due && canPropose() && availableBytes() > 0) {
      tail.closeSoon();
      raft.propose(Entry.Kind.TERM, new ByteWriter(0));
    }
  }

  private boolean wouldBeTooLarge(int addedBytes) {
    return tail.openBytes() + addedBytes > leadership.mostOpenBytes(machine.replicasPerNode());
  }

  /** Once it has joined. */
  NodeReport.OfReplica report(boolean caughtUp, Optional<String> obstacle) {
    NodeReport.Role following = caughtUp ? NodeReport.Role.FOLLOWER : NodeReport.Role.CATCHING_UP;
    if ((leadership != null || !caughtUp) && isLeaveOverdue()) {
      NodeReport.Role role = leadership == null ? following : NodeReport.Role.WAITING;
      return report(role, "restarted, and waits to hear from the controller");
    }
    return report(
        isServing() ? NodeReport.Role.LEADER : following, obstacle.orElseGet(scrubber::describe));
  }

  NodeReport.OfReplica report(NodeReport.Role role, String detail) {
    Stream<ReplicaId> inSync =
        isServing() ? Stream.concat(Stream.of(context.self()), inSync().stream()) : Stream.empty();
    int leader = leader().map(ReplicaId::node).orElse(Ids.NO_NODE);
    return new NodeReport.OfReplica(
        context.log(),
        role,
        tail.term(),
        leader,
        tail.last().index(),
        appliedIndex(),
        archive.bytes(),
        inSync.map(ReplicaId::node).toList(),
        detail);
  }

  boolean isServing() {
    return serving;
  }

  long availableBytes() {
    return leadership.availableBytes();
  }

  VotersRoom room() {
    return leadership.room();
  }

  boolean quorumHasRoom() {
    return leadership.quorumHasRoom();
  }

  boolean isIdle() {
    return raft != null && context.nanos() - workedAt > IDLE_NANOS;
  }

  boolean canPropose() {
    return serving
        && !leadership.isHandingOver()
        && raft.isAtRest()
        && applier.isDone()
        && tail.cachedBytes()
            < context.settings().cacheBytes() + machine.bufferBytes(UNSYNCED_BYTES);
  }

  void propose(ByteWriter body) {
    check(canPropose(), "only a serving leader at rest proposes");
    if (wouldBeTooLarge(body.size())) {
      tail.closeSoon();
    }
    raft.propose(Entry.Kind.DATA, body);
  }

  /** While it leads: says later whether a majority still followed it. It writes nothing. */
  void proveLead(Consumer<Boolean> proved) {
    raft.proveLead(proved);
  }

  /** Who leads, or is about to. A term that is on no disk could outrank the next leader's. */
  Optional<ReplicaId> leader() {
    return raft == null
        ? Optional.empty()
        : raft.leader().or(() -> tail.isTermDurable() ? raft.votedFor() : Optional.empty());
  }

  private List<ReplicaId> inSync() {
    return leadership == null ? List.of() : leadership.followers().inSync();
  }

  List<ReplicaId> keepingUp() {
    return leadership == null ? List.of() : leadership.followers().keepingUp();
  }

  /** The state machine may propose from within these calls, so it is a loop and not a recursion. */
  @Override
  public void onChange() {
    if (raft == null) {
      owner.onReplayed();
      return;
    }
    unsettled = true;
    if (!settling) {
      settling = true;
      while (unsettled) {
        unsettled = false;
        settle();
      }
      settling = false;
    }
  }

  private void settle() {
    if (!raft.isLeader() || servingTerm != tail.term()) {
      stepDown();
    }
    tail.setLeading(raft.isLeader());
    if (raft.leader().isEmpty()
        || Math.min(appliedIndex(), tail.durableIndex()) < tail.last().index()) {
      workedAt = context.nanos();
    }
    applier.applyUpTo(raft.commitIndex());
    if (leadership == null
        && raft.isLeader()
        && applier.applied().term() == tail.term()
        && tail.durableIndex() >= soleCopyIndex()) {
      leadership = new Leadership(context, raft, tail);
      leadership.reviewSpace(applier.members(), space(), machine.replicasPerNode());
      servingTerm = tail.term();
    }
    if (leadership != null && !serving && mayServe() && hasLeave()) {
      serving = true;
      context.marks().hit("log.elected");
      LOG.info("log {}: leading in term {}", context.log(), servingTerm);
      machine.onLeading();
    }
    if (leadership != null) {
      leadership.onChange(applier.members());
    }
    if (canPropose()) {
      machine.onRest();
    }
  }

  /** MicroRaft commits a lone voter's first entry before it is synced. */
  private long soleCopyIndex() {
    return applier.members().voters().size() == 1 ? applier.applied().index() : 0;
  }

  private void stepDown() {
    leadership = null;
    if (serving) {
      serving = false;
      machine.onDeposed();
    }
  }

  @Override
  public boolean mayElect(ReplicaId candidate, Point last) {
    List<ReplicaId> wanted = owner.wanted();
    boolean tooEager =
        tail.term() == 0
            && candidate.equals(context.self())
            && !wanted.isEmpty()
            && !wanted.getFirst().equals(candidate)
            && context.nanos() - joinedAt < HEAD_START_NANOS;
    return restartCheck.isCoveredBy(last) && !tooEager;
  }

  @Override
  public Standing standing() {
    Standing own = ownStanding();
    return isDiskSlow() ? new Standing(false, own.hasRoom(), own.reach()) : own;
  }

  /** A leader without all its files can neither deliver nor trim what they hold. */
  private Standing ownStanding() {
    Standing node = owner.standing();
    if (scrubber.lacksFiles()) {
      return new Standing(false, false, node.reach());
    }
    return isLeaveOverdue() ? new Standing(false, node.hasRoom(), node.reach()) : node;
  }

  /**
   * Whether each entry that it does not have was committed by two other replicas, which keep it. A
   * replica that has lost data may have been one of the two, and a learner replaces one.
   */
  boolean mayDeferSegments() {
    return hasJoined() && isIntact() && applier.members().voters().contains(context.self());
  }

  @Override
  public DiskSpace space() {
    return owner.space();
  }

  @Override
  public boolean isIntact() {
    return !restartCheck.isLossMarked();
  }

  @Override
  public long nonce() {
    return restartCheck.nonce();
  }

  private boolean isDiskSlow() {
    return lateTicks == SLOW_TICKS;
  }

  @Override
  public long appliedIndex() {
    return applier.applied().index();
  }

  @Override
  public void onGap(ReplicaId leader) {
    owner.onGap(leader);
  }

  @Override
  public void onUnreadable(Entry entry) {
    owner.onDamage(entry.segment());
  }
}
