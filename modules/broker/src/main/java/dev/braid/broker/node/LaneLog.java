package dev.braid.broker.node;

import static java.util.Objects.requireNonNull;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.group.ChunkReader;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.broker.lane.Compactor;
import dev.braid.broker.lane.Evictions;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lead.LeaderClock;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.Proposals;
import dev.braid.log.DiskSpace;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One replica of a log of lanes: its state, and while it leads, its {@link Leader}. */
final class LaneLog implements StateMachine {
  private final NodeContext node;
  private final int id;
  private final Replica replica;
  private final WorkerRegistry workers;
  private final MetadataCache metadataCache;
  private final Evictions evictions = new Evictions();
  private Lanes lanes;
  private @Nullable Compactor compactor;
  private @Nullable Leader leader;
  private long appliedAt;

  LaneLog(
      NodeContext node,
      int id,
      Function<StateMachine, Replica> replicas,
      WorkerRegistry workers,
      MetadataCache metadataCache) {
    this.node = node;
    this.id = id;
    this.workers = workers;
    this.metadataCache = metadataCache;
    this.lanes = new Lanes(id, new byte[0]);
    this.appliedAt = node.nanos();
    this.replica = replicas.apply(this);
  }

  Replica replica() {
    return replica;
  }

  /** Null unless this replica leads. */
  @Nullable Leader leader() {
    return leader;
  }

  /** Sends workers part of a backlog, on behalf of the leader. */
  void readFor(int leaderNode, PeerMessage.ReadFor read) {
    new ChunkReader(replica, workers)
        .readAndSend(
            lanes.get(read.request().lane()),
            read,
            answer -> {
              if (answer.to() > read.request().from()) {
                node.counters().hit("group.read_by_follower");
              }
              node.peers().send(leaderNode, answer);
            });
  }

  @Override
  public void restore(byte[] state) {
    lanes = new Lanes(id, state);
    compactor = null;
    appliedAt = node.nanos();
  }

  @Override
  public void apply(Entry entry, byte[] frame) {
    appliedAt = node.nanos();
    if (leader == null) {
      lanes.apply(entry, frame, Lanes.Outcomes.IGNORED);
    } else {
      leader.apply(entry, frame);
    }
    evictions.onApplied(entry, lanes, replica);
  }

  @Override
  public Archive.Snapshot snapshot(int segment) {
    return lanes.snapshot(segment);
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
  public void anticipate(Checkpoint later) {
    compactor().anticipate(id, later);
  }

  private Compactor compactor() {
    if (compactor == null) {
      compactor =
          new Compactor(
              replica,
              lanes,
              node.diskBudget(),
              node.loop(),
              node.settings().log(),
              node.counters());
    }
    return compactor;
  }

  @Override
  public void onLeading() {
    LeaderClock clock = new LeaderClock(node, lanes, appliedAt);
    LeaderContext context =
        new LeaderContext(
            node, id, replica.term(), replica, lanes, clock, new Proposals(node, replica, clock));
    leader =
        new Leader(
            context,
            workers,
            metadataCache,
            () -> Replicas.routeTo(node, id, Optional.of(replica)));
    leader.start();
    metadataCache.heartbeatSoon();
  }

  @Override
  public void onDeposed() {
    requireNonNull(leader).stop();
    leader = null;
  }

  @Override
  public void onRest() {
    requireNonNull(leader).onRest();
  }
}
