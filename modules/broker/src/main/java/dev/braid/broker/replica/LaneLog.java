package dev.braid.broker.replica;

import dev.braid.broker.cluster.Adopted;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.LaneCount;
import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.TopicSizes;
import dev.braid.broker.group.StretchReader;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.LaneIndex;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lead.LeaderClock;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.Proposals;
import dev.braid.broker.lead.Traces;
import dev.braid.broker.recovery.CheckedLog;
import dev.braid.broker.recovery.MembersCheck;
import dev.braid.broker.seal.SealBudget;
import dev.braid.broker.storage.Compactor;
import dev.braid.broker.storage.Evictions;
import dev.braid.broker.storage.Inventory;
import dev.braid.broker.storage.RetainedRuns;
import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.RewriteBudget;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Files;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** One replica of a log of lanes: its state, and while it leads, its {@link Leader}. */
final class LaneLog implements StateMachine, CheckedLog {
  /** Or a sale's young lanes would be reread as fast as they are written. */
  private static final double LEAST_LIFETIME_SECONDS = 3_600;

  private final LogContext node;
  private final int id;
  private final Replica replica;
  private final MembersCheck members;
  final DigestCheck digests;
  private final SharedPasts pasts;
  private final WorkerRegistry registry;

  private final RewriteBudget rewrites;
  private final SealBudget seals;
  private final Evictions evictions = new Evictions();
  private Lanes lanes;
  private RetainedRuns ofPeer = RetainedRuns.UNKNOWN;
  private Compactor compactor;
  private Leader leader;
  private long appliedAt;

  /** Where the metadata was when this replica started, until its log saves a message. */
  private Optional<History.Point> unusedSince;

  /** That of the first leader that it knew. Entries of earlier terms are from before it started. */
  private int firstTerm = Integer.MAX_VALUE;

  LaneLog(
      LogContext node,
      ReplicaContext context,
      Function<StateMachine, Replica> replicas,
      WorkerRegistry registry,
      RewriteBudget rewrites,
      SealBudget seals) {
    this.node = node;
    this.id = context.log();
    this.registry = registry;

    this.rewrites = rewrites;
    this.seals = seals;
    this.lanes = new Lanes(id, new byte[0], Format.CURRENT);
    this.appliedAt = node.nanos();
    this.unusedSince = Optional.of(node.metadata().point()).filter(it -> it.version() > 0);
    this.digests = new DigestCheck(node, context);
    this.pasts = new SharedPasts(node, context);
    this.replica = replicas.apply(this);
    this.members = new MembersCheck(node, context, replica);
  }

  @Override
  public MembersCheck members() {
    return members;
  }

  @Override
  public boolean leads() {
    return leader != null;
  }

  @Override
  public void afterACommit(Runnable task) {
    leader.afterACommit(task);
  }

  @Override
  public Replica replica() {
    return replica;
  }

  /** Null unless this replica leads. */
  Leader leader() {
    return leader;
  }

  /** Only while it leads. */
  Adopted adopted() {
    return leader.adopted(unusedSince);
  }

  long deduplicationBytes() {
    return lanes.deduplicationBytes();
  }

  long heapBytes() {
    return LaneCount.of(lanes.all()).heapBytes()
        + lanes.deduplicationBytes()
        + lanes.openSegment().indexBytes();
  }

  void addSizesTo(TopicSizes sizes) {
    lanes.all().forEach(lane -> sizes.add(lane.info().topic(), lane.index().bytes()));
  }

  @Override
  public void onAside(ReplicaId from, LogMessage.Aside aside) {
    if (aside instanceof LogMessage.Cleared cleared) {
      members.hear(from, cleared);
    } else if (aside instanceof LogMessage.Digest digest) {
      digests.hear(from, digest);
    } else if (aside instanceof LogMessage.Pasts news) {
      pasts.hear(news);
    }
  }

  @Override
  public Lanes lanes() {
    return lanes;
  }

  /** Sends workers part of a backlog, on behalf of the leader. */
  void readFor(int leaderNode, PeerMessage.ReadFor read) {
    new StretchReader(replica, registry)
        .readAndSend(
            lanes.get(read.request().lane()),
            read,
            answer -> {
              if (answer.to() > read.request().from()) {
                node.marks().hit("group.read_by_follower");
              }
              node.peers().send(leaderNode, answer);
            });
  }

  @Override
  public void restore(byte[] state, int format) {
    lanes = new Lanes(id, state, format);
    compactor = null;
    digests.forget();
    appliedAt = node.nanos();
    shareEra();
  }

  /** A node that has restarted welcomes producers with its time before any log has a leader. */
  private void shareEra() {
    node.clock().onEra(Era.of(lanes.clock().timeMillis()));
  }

  @Override
  public void apply(Entry entry, byte[] frame) {
    appliedAt = node.nanos();
    long saved = lanes.openSegment().savedCount();
    if (leader == null) {
      lanes.apply(entry, frame, Lanes.Outcomes.IGNORED);
    } else {
      leader.apply(entry, frame);
    }
    if (leader != null && lanes.openSegment().savedCount() != saved) {
      pasts.tell(leader.surges, replica);
    }
    evictions.onApplied(entry, lanes, replica);
    shareEra();
    if (unusedSince.isPresent()) {
      firstTerm = replica.leader() == Ids.NO_NODE ? firstTerm : Math.min(firstTerm, replica.term());
      if (entry.point().term() >= firstTerm && lanes.openSegment().savedCount() != saved) {
        unusedSince = Optional.empty();
        node.peers().beatSoon();
      }
    }
  }

  @Override
  public Archive.Snapshot snapshot(int segment) {
    digests.onCheckpoint(segment, lanes, replica.voters());
    return lanes.snapshot(segment, node.format().get());
  }

  @Override
  public void onArchived(int segment) {
    lanes.onArchived(segment);
  }

  @Override
  public void compact(DiskSpace space) {
    compactor().tick(space);
  }

  @Override
  public RewriteBudget rewrites() {
    return rewrites;
  }

  @Override
  public int replicasPerNode() {
    return node.tuning().replicasPerNode();
  }

  @Override
  public long bufferBytes(long fullBytes) {
    return node.buffers().of(fullBytes);
  }

  /**
   * Each lane replaces its bytes in the time since its oldest message, be it trimmed by age or
   * size.
   */
  @Override
  public long lifetimeSeconds() {
    double bytes = 0;
    double bytesPerSecond = 0;
    for (Lane lane : lanes.all()) {
      LaneIndex index = lane.index();
      if (index.start() < index.end()) {
        long ageMillis = lanes.clock().timeMillis() - index.millisAt(index.start());
        bytes += index.bytes();
        bytesPerSecond += index.bytes() / Math.max(LEAST_LIFETIME_SECONDS, ageMillis / 1e3);
      }
    }
    return bytes == 0 ? Long.MAX_VALUE : Math.round(bytes / bytesPerSecond);
  }

  @Override
  public void audit() {
    compactor().audit();
  }

  @Override
  public byte[] retained() {
    return RetainedRuns.of(lanes, replica.appliedIndex(), replica.archive().latest().nextSegment())
        .encode();
  }

  @Override
  public void anticipate(byte[] retained) {
    RetainedRuns later = RetainedRuns.decode(retained);
    if (later.index() > Math.max(ofPeer.index(), replica.appliedIndex())) {
      ofPeer = later;
      compactor().anticipate(later);
    }
  }

  @Override
  public Function<Files, List<Segment>> stillNeeded(List<Segment> old, List<Segment> after) {
    Inventory inventory = new Inventory(lanes, ofPeer, replica.archive().durable().nextSegment());
    return files -> inventory.stillNeeded(files, old, after);
  }

  @Override
  public Predicate<Files> isWhole(Checkpoint later, int from, int end, int deferred) {
    Inventory inventory =
        new Inventory(new Lanes(id, later.state(), later.format()), ofPeer, later.nextSegment());
    return files ->
        inventory
            .holes(files, later.segments(), (low, high) -> low < end && from < high)
            .headSet(deferred)
            .isEmpty();
  }

  private Compactor compactor() {
    if (compactor == null) {
      compactor =
          new Compactor(
              replica,
              lanes,
              rewrites,
              node.loop(),
              node.settings().log(),
              node.marks(),
              node.format());
      compactor.anticipate(ofPeer);
    }
    return compactor;
  }

  @Override
  public Leave leaveToServe() {
    if (members.review()) {
      return Leave.GIVEN;
    }
    return members.isOverdue() ? Leave.OVERDUE : Leave.AWAITED;
  }

  @Override
  public void onVouched() {
    members.vouch();
  }

  @Override
  public void onLeading() {
    LeaderClock clock = new LeaderClock(node, lanes, appliedAt);
    LeaderContext context =
        new LeaderContext(
            node,
            id,
            replica.term(),
            replica,
            lanes,
            clock,
            new Proposals(node, replica, lanes, clock),
            new Traces(node.loop(), node.marks()));
    leader =
        new Leader(
            context,
            registry,
            seals,
            () -> node.metadata().routing().toLeader(id, Optional.of(replica)));
    leader.mayHaveAnOldCatalog = members::mayHaveAnOldCatalog;
    leader.surges.inherit(pasts.latest());
    leader.start();
    node.peers().beatSoon();
  }

  @Override
  public void onDeposed() {
    leader.stop();
    leader = null;
  }

  @Override
  public void onRest() {
    leader.onRest();
  }
}
