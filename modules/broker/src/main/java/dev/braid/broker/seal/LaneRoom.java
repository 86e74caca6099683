package dev.braid.broker.seal;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LaneCount;
import dev.braid.broker.cluster.Tenant;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.util.Optional;
import java.util.function.Predicate;

/** Whether this log and the cluster have room for a seal's children. */
final class LaneRoom {
  private final LeaderContext context;

  /** The children of the seals that this log has begun. */
  private LaneCount underWay = LaneCount.NONE;

  /** What the cluster's lanes leave of its capacity and reserve, as of {@link #version}. */
  private LaneCount leftForHeat = LaneCount.NONE;

  private long version = -1;

  LaneRoom(LeaderContext context) {
    this.context = context;
  }

  /** Returns what to give back once the seal has ended. */
  LaneCount take(Plan plan) {
    int cursors = plan.parents().isEmpty() ? 0 : plan.parents().getFirst().cursors().size();
    LaneCount children = LaneCount.of(plan.pieces().size(), cursors);
    underWay = underWay.plus(children);
    return children;
  }

  void giveBack(LaneCount children) {
    underWay = underWay.minus(children);
  }

  /**
   * Why a command may not give a lane so many children, if it may not. The log's own lanes are
   * counted too, since the metadata hears of no seal while the controller is down.
   */
  Optional<String> objectionToCommand(Lane parent, int children, Tenant tenant) {
    LaneCount added = LaneCount.of(children, parent.cursors().size());
    if (!LaneCount.LOG_CAPACITY.minus(here(_ -> true)).minus(underWay).fits(added)
        || !fitsInHeap(here(_ -> true).plus(added).withReserve())) {
      return Optional.of("log " + context.log() + " has no room for more lanes");
    }
    LaneCount unheard = here(lane -> !context.metadata().lineage().hasLane(lane.id()));
    return tenant.room(context.metadata()).minus(unheard).minus(underWay).fits(added)
        ? Optional.empty()
        : Optional.of("the cluster has no room for more lanes" + tenant.note());
  }

  /**
   * Whether a hot lane of the topic may split. It may use the reserve, but the topic must leave as
   * much as its seals have taken, sealed lanes included, so that the greediest stops first.
   */
  boolean isLeftForHeat(Lane parent, TopicInfo topic) {
    ClusterMetadata metadata = context.metadata();
    if (version != metadata.version()) {
      version = metadata.version();
      leftForHeat =
          fitsInHeap(here(_ -> true))
              ? LaneCount.capacityOf(metadata).withReserve().minus(LaneCount.allIn(metadata))
              : LaneCount.NONE;
    }
    int extraLanes = metadata.lineage().count(topic.id()) - topic.startingLanes();
    int lanes = Math.max(0, extraLanes) + SplitPolicy.MAX_WAYS;
    return leftForHeat.minus(underWay).fits(LaneCount.of(lanes, parent.cursors().size()));
  }

  /** Whether a lane may be moved by hand to that log, as far as the metadata knows. */
  boolean isLeftIn(int log, Lane moving) {
    LaneCount left = LaneCount.LOG_CAPACITY.minus(LaneCount.openIn(context.metadata(), log));
    return left.fits(LaneCount.of(1, moving.cursors().size()));
  }

  /**
   * Whether it takes children of another log's seal. A merge only makes room. Lanes move home in
   * order to merge, so moves are taken for longer than splits are.
   */
  boolean admits(Seal.Kind kind) {
    LaneCount forSplits = LaneCount.LOG_CAPACITY.withReserve();
    return switch (kind) {
      case MERGE -> true;
      case MOVE -> isBelow(forSplits.withReserve());
      case SPLIT -> isBelow(forSplits);
    };
  }

  /** If this node's other logs hold as much as this one. */
  private boolean fitsInHeap(LaneCount ofThisLog) {
    int logs = context.tuning().replicasPerNode();
    return logs * ofThisLog.heapBytes()
        <= context.node().settings().heap().laneBytes(logs * context.lanes().deduplicationBytes());
  }

  private boolean isBelow(LaneCount capacity) {
    return capacity.minus(here(lane -> !lane.isSealed())).fits(new LaneCount(1, 1));
  }

  private LaneCount here(Predicate<Lane> counted) {
    return LaneCount.of(context.lanes().all().stream().filter(counted).toList());
  }
}
