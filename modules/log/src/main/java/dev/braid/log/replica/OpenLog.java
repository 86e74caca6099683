package dev.braid.log.replica;

import static dev.braid.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.braid.log.DiskEpochs;
import dev.braid.log.DiskSpace;
import dev.braid.log.EntryId;
import dev.braid.log.LeaderFitness;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's running state, from the end of recovery until its files must be read again. */
final class OpenLog implements Raft.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(OpenLog.class);

  /** A leader with more than this awaiting fsync accepts no entries (backpressure). */
  private static final long UNSYNCED_BYTES = 32 << 20;

  /** How long the initial voters of a new log leave its first election to the preferred leader. */
  private static final long HEAD_START_NANOS = Clock.SECOND;

  /**
   * A disk is slow once an fsync has been this late at {@link #SLOW_TICKS} consecutive ticks. Ticks
   * are counted rather than time, since every fsync looks late to a stalled event loop.
   */
  private static final long LATE_SYNC_NANOS = 100 * Clock.MILLISECOND;

  private static final int SLOW_TICKS = 10;

  private static final long IDLE_NANOS = Clock.SECOND;

  /** The callbacks from an open log to its replica. */
  interface Owner {
    List<ReplicaId> wanted();

    LeaderFitness fitness();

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
  final RestartTickets tickets;
  private final ReplicaContext context;
  private final RestartCheck restartCheck;
  private final StateMachine machine;
  private final Owner owner;
  private @Nullable Raft raft;
  private long joinedAt;
  private int lateTicks;
  private long workedAt;

  /** The leader last said that the log cannot commit without this replica. */
  private boolean needed;

  /** Null unless this replica is serving as leader. */
  private @Nullable Leadership leadership;

  private int servingTerm;
  private boolean settling;
  private boolean unsettled;

  OpenLog(
      ReplicaContext context,
      ReplicaFolder folder,
      Recovery recovery,
      RestartCheck restartCheck,
      StateMachine machine,
      Owner owner) {
    this.context = context;
    this.tail = new Tail(context, folder.live, recovery);
    this.archive =
        new Archive(folder.bulk, context.diskBudget(), tail, recovery.checkpoint().orElseThrow());
    this.scrubber = new Scrubber(context, archive, owner::space);
    this.server = new FileServer(context, archive);
    this.applier = new Applier(tail, archive, machine, this::onChange, this::onUnreadable);
    this.tickets = new RestartTickets(context, tail, restartCheck.nonce());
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

  private boolean hasJoined() {
    return raft != null;
  }

  /** Starts participating in Raft, once the restart check is over. */
  void join() {
    tail.setTerm(Math.max(tail.term(), restartCheck.term()));
    recordEpochs(restartCheck.epochsOfOthers());
    joinedAt = context.nanos();
    raft = new Raft(context, tail, archive, this);
    raft.start();
  }

  /**
   * Answers a peer's restart check after an fsync. Otherwise a power loss could leave the peer
   * waiting for an entry that no replica has.
   */
  void answer(ReplicaId to, LogMessage.Inquire inquire, boolean lost) {
    tickets.onRestartCheck(to, inquire.nonce(), applier.views());
    // The holder's old disk may still be running, so its new one must wait for the lease to end.
    if (!tickets.isHolder(to) || !tickets.isOutstanding()) {
      recordEpochs(DiskEpochs.of(to, inquire.epoch()));
    }
    var status =
        new LogMessage.LogStatus(
            inquire.nonce(), tail.term(), tail.last(), applier.views(), lost, tail.epochs());
    tail.whenDurable(() -> context.send(to, status));
  }

  /**
   * Asks a peer that is known to be alive: the leader, or on the leader, a follower that keeps up.
   */
  void requestTicket() {
    Stream.concat(keepingUp().stream(), leader().stream())
        .filter(it -> !it.equals(context.self()) && applier.members().voters().contains(it))
        .findFirst()
        .ifPresent(tickets::request);
  }

  private void recordEpochs(DiskEpochs heard) {
    tail.setEpochs(tail.epochs().retain(this::isOrMayBecomeMember).merge(heard));
  }

  private boolean isOrMayBecomeMember(ReplicaId replica) {
    List<ReplicaId> members = applier.views().stream().flatMap(it -> it.all().stream()).toList();
    return members.contains(replica)
        || members.stream().allMatch(it -> it.generation() <= replica.generation());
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
    if (message instanceof LogMessage.Append append) {
      needed = append.useReserve();
    }
    if (raft != null) {
      raft.receive(from, message);
    }
  }

  /** Whether the message is an append that matches this log, and the disk has room for entries. */
  boolean canTake(LogMessage message) {
    return message instanceof LogMessage.Append append
        && hasJoined()
        && tail.holds(append.previous())
        && !space().isFull();
  }

  void onRefused(int peer) {
    if (raft != null) {
      raft.onRefused(peer);
    }
  }

  void tick() {
    if (raft != null && raft.needsRestart()) {
      join();
    }
    if (hasJoined()) {
      tickets.eraseIfSpent();
    }
    lateTicks = tail.syncDelayNanos() < LATE_SYNC_NANOS ? 0 : Math.min(lateTicks + 1, SLOW_TICKS);
    scrubber.tick(applier.members().all());
    server.tick();
    machine.compact(space());
    if (leadership != null) {
      leadership.tick(applier.members(), owner.wanted(), fitnessOfNode(), isDiskSlow());
      leadership.reviewSpace(applier.members(), space());
      onChange();
    }
  }

  /**
   * Whether this replica may rejoin without the segments that it never had. Only a voter that has
   * lost nothing may, since two other replicas then hold each of those segments.
   */
  boolean mayDeferSegments() {
    return isNeededToCommit() && !restartCheck.isLossMarked();
  }

  /** Whether this replica is a voter, and its leader cannot commit without it. */
  boolean isNeededToCommit() {
    return needed && applier.views().getLast().voters().contains(context.self());
  }

  /**
   * Whether a checkpoint's last entry is missing here. If so, nothing after it here was committed.
   */
  boolean lacks(Checkpoint checkpoint) {
    return appliedIndex() < checkpoint.point().index() && !tail.holds(checkpoint.point());
  }

  /** Starts to free the space of whatever a peer's later checkpoint no longer needs. */
  void makeRoomFor(Checkpoint later) {
    int end = Math.min(later.nextSegment(), archive.durable().nextSegment());
    scrubber.shrinkTo(new LogMessage.Segments(0, end, later.segments()));
    machine.anticipate(later);
  }

  /** Call only after {@link #join}. */
  NodeReport.OfReplica report(boolean caughtUp) {
    NodeReport.Role following =
        caughtUp && !scrubber.lacksFiles() ? NodeReport.Role.FOLLOWER : NodeReport.Role.CATCHING_UP;
    int broken = scrubber.brokenCount();
    return report(
        isServing() ? NodeReport.Role.LEADER : following,
        broken == 0 ? "" : broken + " damaged files to fetch");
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
    return leadership != null;
  }

  long quorumAvailableBytes() {
    return requireNonNull(leadership).quorumAvailableBytes();
  }

  boolean isIdle() {
    return raft != null && context.nanos() - workedAt > IDLE_NANOS;
  }

  boolean canPropose() {
    return leadership != null
        && !leadership.isTransferring()
        && requireNonNull(raft).isAtRest()
        && applier.isDone()
        && tail.cachedBytes() < context.settings().cacheBytes() + UNSYNCED_BYTES;
  }

  void propose(byte[] body) {
    check(canPropose(), "only a serving leader at rest proposes");
    requireNonNull(raft).propose(body);
  }

  /** The known leader, or else the candidate that this replica voted for. */
  Optional<ReplicaId> leader() {
    return raft == null ? Optional.empty() : raft.leader().or(raft::votedFor);
  }

  private List<ReplicaId> inSync() {
    return leadership == null ? List.of() : leadership.followers().inSync();
  }

  List<ReplicaId> keepingUp() {
    return leadership == null ? List.of() : leadership.followers().keepingUp();
  }

  /** Loops rather than recurses, since the state machine may propose from within this call. */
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
    if (!requireNonNull(raft).isLeader() || servingTerm != tail.term()) {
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
      leadership = new Leadership(context, raft, tail, owner.wanted(), scrubber::lacksFiles);
      leadership.reviewSpace(applier.members(), space());
      servingTerm = tail.term();
      context.counters().hit("log.elected");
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
    if (leadership != null) {
      leadership = null;
      machine.onDeposed();
    }
  }

  @Override
  public boolean mayElect(ReplicaId candidate, EntryId last) {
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
  public LeaderFitness fitness() {
    LeaderFitness node = fitnessOfNode();
    return isDiskSlow() ? new LeaderFitness(false, node.hasRoom(), node.reach()) : node;
  }

  /** A replica that lacks segments cannot deliver them, or copy them to a new replica. */
  private LeaderFitness fitnessOfNode() {
    LeaderFitness node = owner.fitness();
    return scrubber.lacksFiles() ? new LeaderFitness(node.willing(), false, node.reach()) : node;
  }

  @Override
  public DiskSpace space() {
    return owner.space();
  }

  @Override
  public boolean isIntact() {
    return !restartCheck.isLossMarked() && !scrubber.lacksFiles();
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
