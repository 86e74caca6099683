package dev.braid.log.replica;

import static java.util.Objects.requireNonNull;

import dev.braid.log.DiskSpace;
import dev.braid.log.LeaderFitness;
import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.Ticks;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.Invariant;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Files;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's copy of one log. This class recovers the replica at startup and after any damage.
 * While the replica has a log, an {@link OpenLog} does the work.
 *
 * <p>{@link ReplicaState} has the states, and the legal transitions between them.
 */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final ReplicaContext context;
  private final ReplicaFolder folder;
  private final StateMachine machine;
  private final Hooks hooks = new Hooks();
  private final DiskTrust trust;
  private RestartCheck restartCheck;
  private ReplicaAssignment assignment;
  private LeaderFitness fitness = LeaderFitness.GOOD;

  private ReplicaState state = ReplicaState.RECOVERING;
  private long progressedAt;

  /** Present exactly in the states that {@linkplain ReplicaState#hasLog have a log}. */
  private @Nullable OpenLog open;

  /** The term that recovery found, for use while the disk has no log. */
  private int termWhileEmpty;

  private @Nullable SnapshotFetcher fetcher;

  public Replica(ReplicaContext context, Disk disk, String folderName, StateMachine machine) {
    this.context = context;
    this.folder = new ReplicaFolder(disk, context.diskBudget(), folderName);
    this.machine = machine;
    this.trust = new DiskTrust(folder, context.settings().trustDisk());
    this.restartCheck = new RestartCheck(context, trust);
    this.assignment = ReplicaAssignment.none(context.log());
  }

  public void start() {
    recover();
    tick();
  }

  /** Asks for a {@linkplain RestartTickets ticket}, and leaves Raft once it has one. */
  public void prepareToStop() {
    if (isCaughtUp() && !trust.isMarked() && !context.settings().trustDisk()) {
      log().requestTicket();
    }
  }

  /** Closes the replica, and with {@code remove} also deletes its files. */
  public void close(boolean remove) {
    closeLog(ReplicaState.CLOSED, () -> folder.close(remove));
  }

  /** Sets the log's assignment, as of a version of the cluster metadata. */
  public void direct(LogInfo info, long version) {
    assignment = new ReplicaAssignment(info, version);
  }

  public boolean mayBeDeleted() {
    int lastTerm = open == null ? 0 : open.tail.last().term();
    return state.isRecovered() && assignment.allowsDeleting(context.self(), views(), lastTerm);
  }

  /** Sets how fit this node is to lead. */
  public void setFitness(LeaderFitness value) {
    fitness = value;
  }

  /** Keeps this much of the disk free of messages. See {@link DiskSpace}. */
  public void setReserveBytes(long bytes) {
    folder.reserveBytes = bytes;
  }

  /** An operator confirms that the disk is not an old copy. */
  public void vouch() {
    if (!isCaughtUp()) {
      trust.vouch();
      advance();
    }
  }

  /** Leaves Raft until a new restart check ends: another disk may have voted as this replica. */
  public void distrust() {
    var _ = trust.takeVouch();
    checkAgain();
  }

  private void checkAgain() {
    restartCheck = new RestartCheck(context, trust);
    if (state.isRecovered()) {
      closeLog(ReplicaState.RECOVERING, this::recover);
    }
  }

  /** Discards the status that the node's previous disk reported. */
  public void onDiskReplaced(int node) {
    restartCheck.forget(node);
  }

  /** The time since the last file chunk, or the last append that this replica had room for. */
  public long stalledNanos() {
    return state.isRecovered() ? context.nanos() - progressedAt : 0;
  }

  public void receive(ReplicaId from, LogMessage message) {
    if (message instanceof LogMessage.Chunk || (open != null && open.canTake(message))) {
      progressedAt = context.nanos();
    }
    switch (message) {
      case LogMessage.OfRaft raft when open != null -> open.receive(from, raft);
      case LogMessage.Inquire inquire when state.isRecovered() -> {
        if (open == null) {
          context.send(from, LogMessage.LogStatus.ofEmpty(inquire.nonce(), termWhileEmpty));
        } else {
          open.answer(from, inquire, trust.isLost());
        }
        restartCheck.askBack(from, assignment.info().replicas());
      }
      case LogMessage.LogStatus status -> {
        restartCheck.onStatus(from, status);
        Optional.ofNullable(open).ifPresent(it -> it.tickets.onStatus(from, status));
        advance();
      }
      case LogMessage.RequestTicket(long nonce) when open != null ->
          open.tickets.issue(from, nonce, views());
      case LogMessage.Ticket ticket when open != null -> {
        if (open.tickets.onTicket(from, ticket)) {
          closeLog(ReplicaState.STOPPING, () -> {});
        }
        advance();
      }
      case LogMessage.Fetch fetch when open != null -> open.server.serve(from, fetch);
      case LogMessage.Fetched answer -> {
        if (fetcher != null) {
          fetcher.receive(from, answer);
        }
        if (open != null) {
          open.scrubber.receive(from, answer);
        }
      }
      default -> {}
    }
  }

  /** Another node has refused a connection. */
  public void onRefused(int peer) {
    if (open != null) {
      open.onRefused(peer);
    }
  }

  private void tick() {
    if (state == ReplicaState.CLOSED) {
      return;
    }
    advance();
    if (isCaughtUp()) {
      trust.onCaughtUp(log().tail, restartCheck);
    }
    if (fetcher != null) {
      fetcher.tick();
    }
    if (open != null) {
      open.tick();
    }
    context.loop().schedule(Ticks.untilNext(context.loop(), isIdle()), this::tick);
  }

  private void recover() {
    folder.bulk.read(
        files -> new Recovery(context.log(), context.self().node(), files), this::onRead);
  }

  private void onRead(Recovery recovery) {
    if (state == ReplicaState.CLOSED) {
      return;
    }
    if (recovery.isDamaged() || recovery.remembersLoss()) {
      trust.onLoss();
    }
    if (recovery.isOnlyCopyDamaged()) {
      LOG.error("log {}: its only copy is damaged; leaving the files as they are", context.log());
      transitionTo(ReplicaState.EMPTY, null);
    } else {
      trust.persist();
      recovery.tidy(folder.bulk);
      folder.bulk.sync(() -> onRecovered(recovery));
    }
  }

  private void onRecovered(Recovery recovery) {
    if (state == ReplicaState.CLOSED) {
      return;
    }
    progressedAt = context.nanos();
    termWhileEmpty = recovery.term();
    if (recovery.isDamaged()) {
      LOG.warn("log {}: the disk is damaged; repairing it from the other replicas", context.log());
      context.counters().hit("log.damage_at_recovery");
      restartCheck = new RestartCheck(context, trust);
    } else if (recovery.isTorn()) {
      context.counters().hit("log.torn_tail");
    }
    if (recovery.checkpoint().isPresent()) {
      OpenLog log = new OpenLog(context, folder, recovery, restartCheck, machine, hooks);
      transitionTo(ReplicaState.WAITING, log);
      recovery.broken().forEach(log.scrubber::onMissing);
      log.replay();
    } else {
      transitionTo(ReplicaState.EMPTY, null);
    }
    advance();
  }

  /** Takes the next possible step towards joining Raft. */
  private void advance() {
    if (!state.isRecovered() || isCaughtUp()) {
      return;
    }
    restartCheck.ask(views(), assignment.info().replicas());
    if (state == ReplicaState.EMPTY) {
      acquireLog();
    } else if (state == ReplicaState.JOINED) {
      var _ = concludeRestartCheck();
    } else if (log().applier.isDone() && !awaitsFounders() && concludeRestartCheck()) {
      transitionTo(ReplicaState.JOINED, open);
      log().join();
    }
  }

  private boolean concludeRestartCheck() {
    return restartCheck.tryToConclude(views(), log().tail.epochs(), log().tickets, assignment);
  }

  private void transitionTo(ReplicaState next, @Nullable OpenLog log) {
    Invariant.check(state.mayBecome(next), "a replica made an illegal transition");
    Invariant.check(next.hasLog() == (log != null), "a replica's state and its log disagree");
    state = next;
    open = log;
  }

  private OpenLog log() {
    return requireNonNull(open);
  }

  private boolean awaitsFounders() {
    return term() == 0 && restartCheck.awaitsFounders(views(), assignment);
  }

  /** Copies a peer's log to an empty replica, or bootstraps a new log if no peer has one. */
  private void acquireLog() {
    List<ReplicaId> sources = restartCheck.sources();
    if (!sources.isEmpty() && !restartCheck.isFounding(assignment)) {
      trust.onLoss();
    }
    boolean heard = restartCheck.missing(views(), assignment).isEmpty();
    if (!sources.isEmpty() && (heard || trust.isLost())) {
      hooks.onGap(sources.get(context.host().random().nextInt(sources.size())));
    } else if (heard && !trust.isLost() && assignment.isFounder(context.self())) {
      install(Checkpoint.genesis(assignment.info().voters()));
    }
  }

  private boolean isCaughtUp() {
    return state == ReplicaState.JOINED && restartCheck.isCoveredBy(log().tail.last());
  }

  /** The last committed membership, then any that follows it in the log. */
  public List<Members> views() {
    return open == null ? List.of() : open.applier.views();
  }

  private void install(Checkpoint checkpoint) {
    Consumer<List<String>> onListed =
        names -> {
          if (state != ReplicaState.CLOSED) {
            trust.persist();
            folder.install(checkpoint, names);
            folder.bulk.sync(this::recover);
          }
        };
    closeLog(ReplicaState.RECOVERING, () -> folder.bulk.read(Files::list, onListed));
  }

  /** Leaves Raft, and runs {@code then} once every write so far is fsynced. */
  private void closeLog(ReplicaState next, Runnable then) {
    OpenLog was = open;
    transitionTo(next, null);
    if (fetcher != null) {
      fetcher.cancel();
      fetcher = null;
    }
    if (was == null) {
      folder.bulk.sync(then);
    } else {
      was.stop();
      was.tail.whenDurable(() -> folder.bulk.sync(then));
    }
  }

  /** Reports that a read of this segment file returned corrupt data. */
  public void reportDamage(int segment, String file) {
    if (open == null || !open.archive.uses(segment, file)) {
      return;
    } else if (segment < open.archive.durable().nextSegment()) {
      open.scrubber.suspect(segment);
      return;
    }
    LOG.warn("log {}: segment {} is damaged; reading the log again", context.log(), segment);
    context.counters().hit("log.damage_in_tail");
    trust.onLoss();
    checkAgain();
  }

  /** Whether this replica leads, and has applied all that earlier leaders committed. */
  public boolean isServing() {
    return open != null && open.isServing();
  }

  /** Whether the log has a leader, and has had no work for a while. */
  public boolean isIdle() {
    return open != null && open.isIdle();
  }

  /** Leader only: how many more bytes of messages fit on this disk and on a quorum's. */
  public long availableBytes() {
    return Math.min(folder.space().availableBytes(), quorumAvailableBytes());
  }

  /** Leader only: how many fit on a quorum's disks, which need not include this one. */
  public long quorumAvailableBytes() {
    return log().quorumAvailableBytes();
  }

  /** One entry is in flight at a time, so each is decided against committed state. */
  public boolean canPropose() {
    return open != null && open.canPropose();
  }

  /** The next data entry to be applied is this one, unless leadership is lost first. */
  public void propose(byte[] body) {
    log().propose(body);
  }

  /** Makes the next entry proposed the last of its segment. */
  public void closeSegment() {
    log().tail.closeSoon();
  }

  /** The closed segments. Call only while {@link #isOpen}. */
  public Archive archive() {
    return log().archive;
  }

  /** Whether this replica has a log, and the state machine has that log's state. */
  public boolean isOpen() {
    return open != null;
  }

  public long appliedIndex() {
    return open == null ? 0 : open.appliedIndex();
  }

  public int term() {
    return open == null ? 0 : open.tail.term();
  }

  /** The node that leads or is about to, as far as this replica knows; or {@link Ids#NO_NODE}. */
  public int leader() {
    return open == null ? Ids.NO_NODE : open.leader().map(ReplicaId::node).orElse(Ids.NO_NODE);
  }

  public List<ReplicaId> voters() {
    return open == null ? assignment.info().replicas() : open.applier.members().voters();
  }

  /** On a leader, the followers that have every entry that it had a tick ago. */
  public List<ReplicaId> keepingUp() {
    return open == null ? List.of() : open.keepingUp();
  }

  /** The entry that holds a byte of a segment, or null if that is only on disk. */
  public @Nullable Entry cached(int segment, int at) {
    return open == null ? null : open.tail.cached(segment, at);
  }

  /** Advises that the log before this byte of a segment need not be kept in memory. */
  public void evict(int segment, long end) {
    if (open != null) {
      context.counters().hit("log.evicted");
      open.archive.evict(segment, end);
    }
  }

  /** Reads segments and their indexes, on an I/O thread. */
  public <T> void read(Function<Files, T> task, Consumer<T> done) {
    folder.bulk.read(task, done);
  }

  public NodeReport.OfReplica report() {
    if (fetcher != null) {
      return report(NodeReport.Role.CATCHING_UP, fetcher.describe());
    }
    return switch (state) {
      case RECOVERING, STOPPING, CLOSED -> report(NodeReport.Role.RECOVERING, "");
      case EMPTY -> reportWaiting("has no log");
      case WAITING ->
          awaitsFounders()
              ? report(NodeReport.Role.WAITING, "has the new log, and waits for its other founders")
              : reportWaiting(trust.isLost() ? "lost data" : "restarted");
      case JOINED -> log().report(isCaughtUp() && !trust.isMarked());
    };
  }

  private NodeReport.OfReplica reportWaiting(String cause) {
    return report(
        NodeReport.Role.WAITING, cause + ", " + restartCheck.describe(views(), assignment));
  }

  private NodeReport.OfReplica report(NodeReport.Role role, String detail) {
    return open == null
        ? new NodeReport.OfReplica(context.log(), role, 0, Ids.NO_NODE, 0, 0, 0, List.of(), detail)
        : open.report(role, detail);
  }

  private final class Hooks implements OpenLog.Owner {
    @Override
    public List<ReplicaId> wanted() {
      return open == null ? List.of() : assignment.wantedOf(open.applier.members().all());
    }

    @Override
    public LeaderFitness fitness() {
      return fitness;
    }

    @Override
    public DiskSpace space() {
      return folder.space();
    }

    @Override
    public void onGap(ReplicaId source) {
      if (fetcher == null && state.isRecovered()) {
        fetcher =
            new SnapshotFetcher(
                context,
                folder,
                source,
                Optional.ofNullable(open),
                checkpoint -> {
                  fetcher = null;
                  checkpoint.ifPresent(Replica.this::install);
                });
      }
    }

    @Override
    public void onDamage(int segment) {
      reportDamage(segment, Segment.logFile(segment));
    }

    @Override
    public void onReplayed() {
      advance();
    }
  }
}
