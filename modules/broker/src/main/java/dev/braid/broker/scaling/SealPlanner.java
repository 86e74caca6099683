package dev.braid.broker.scaling;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.group.DeliveryManager;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.HotLaneDetector;
import dev.braid.broker.load.LaneMeter;
import dev.braid.broker.load.LaneMeters;
import dev.braid.broker.load.LogDelay;
import dev.braid.broker.seal.Reservations;
import dev.braid.broker.seal.SealPlan;
import dev.braid.broker.seal.Sealer;
import dev.braid.log.LeaderFitness;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.function.Supplier;

/** Watches a log's open lanes, and seals those that should split, move or merge. */
public final class SealPlanner {
  static final long MERGE_PERIOD_NANOS = 250 * Clock.MILLISECOND;

  /**
   * The unread work that a flooded lane admits. Its lane-mates' children will wait for all of it.
   */
  private static final long ADMITTED_NANOS = 5 * Clock.MILLISECOND;

  private final LeaderContext leader;
  private final LaneMeters meters;
  private final DeliveryManager deliveries;
  private final Supplier<List<PeerMessage.Load>> placementHints;
  private final SplitPolicy splits;
  private final MergePolicy merges;
  private final LoadShedder shedder;
  private final MoveAdmission moveAdmission;
  private final Sealer sealer;
  private final Reservations reservations;
  private final ManualSeals manualSeals;

  private List<Lane> open = List.of();
  private long shape = -1;
  private long nextMergeCheckAt;
  private long periodAt;

  public SealPlanner(
      LeaderContext leader,
      LaneMeters meters,
      DeliveryManager deliveries,
      Supplier<List<PeerMessage.Load>> placementHints,
      Runnable onSealed) {
    this.leader = leader;
    this.meters = meters;
    this.deliveries = deliveries;
    this.placementHints = placementHints;
    this.splits = new SplitPolicy(leader, meters, deliveries, placementHints);
    meters.whenWatched(splits::updateCost); // A key may flood a lane from its first message.
    this.merges = new MergePolicy(leader, meters, deliveries);
    this.shedder = new LoadShedder(leader, meters, splits, merges, placementHints);
    this.moveAdmission = new MoveAdmission(leader, meters.delay(), this::messagesPerSecond);
    var placement =
        new ChildPlacement(leader, meters, deliveries, merges, moveAdmission, this::load);
    this.sealer = new Sealer(leader, placement, onSealed);
    this.reservations = new Reservations(leader, placement);
    this.manualSeals = new ManualSeals(leader, splits, merges, sealer);
  }

  public Sealer sealer() {
    return sealer;
  }

  public Reservations reservations() {
    return reservations;
  }

  public ManualSeals manualSeals() {
    return manualSeals;
  }

  private List<Lane> open() {
    if (shape != leader.lanes().layoutVersion()) {
      shape = leader.lanes().layoutVersion();
      open = leader.lanes().all().stream().filter(lane -> !lane.isSealed()).toList();
      meters.retain(open);
    }
    return open;
  }

  public PeerMessage.Load load() {
    return new PeerMessage.Load(
        leader.log(), messagesPerSecond(), moveAdmission.capacity(), meters.delay().peakMillis());
  }

  private double messagesPerSecond() {
    return meters.watched().stream().mapToDouble(meters::messagesPerSecond).sum();
  }

  /** At each step of the meters, while anything is being offered. */
  public void watch() {
    open(); // Drops the meters of lanes that have gone.
    for (Lane lane : meters.watched()) {
      if (!sealer.isSealing(lane)) {
        splits.ifHot(lane).ifPresent(plan -> sealer.begin(plan, child -> {}));
      }
    }
  }

  public void tick() {
    long now = leader.nanos();
    sealer.tick(now);
    reservations.tick(now);
    if (now >= periodAt) {
      periodAt = now + leader.node().loop().untilNext(LogDelay.PERIOD_NANOS);
      meters.delay().endPeriod();
      deliveries.onQueueing(meters.delay().queueingMillis());
      shedIfOverloaded();
    }
    if (now >= nextMergeCheckAt) {
      nextMergeCheckAt = now + leader.node().loop().untilNext(MERGE_PERIOD_NANOS);
      moveAdmission.review(placementHints.get());
      begin(merges.due(open(), moveAdmission::admit));
    }
  }

  public void setStanding(LeaderFitness fitness) {
    shedder.setStanding(fitness);
  }

  public void onMergeable(PeerMessage.Mergeable mergeable) {
    merges.onMergeable(mergeable);
  }

  private void shedIfOverloaded() {
    List<Integer> topics = meters.delay().overloadedTopics();
    if (topics.isEmpty() || open().stream().anyMatch(sealer::isSealing)) {
      return;
    }
    double load = messagesPerSecond();
    List<SealPlan> plans =
        shedder.of(
            open().stream().filter(lane -> topics.contains(lane.info().topic())).toList(),
            load,
            topics.stream().mapToInt(meters.delay()::standingMillisOf).min().orElseThrow(),
            topics.stream().mapToInt(meters.delay()::millisOf).min().orElseThrow());
    if (!plans.isEmpty()) {
      leader.mark("seal.relief");
      begin(plans);
      moveAdmission.onShed(load);
      meters.delay().onShed();
    }
  }

  private void begin(List<SealPlan> plans) {
    plans.stream()
        .filter(plan -> plan.parents().stream().noneMatch(sealer::isSealing))
        .forEach(plan -> sealer.begin(plan, child -> {}));
  }

  /**
   * Whether a message should wait because its key is flooding the lane. A backlog would delay the
   * other keys, before the split and after it.
   */
  public boolean isHoldingBack(Lane lane, LaneMeter meter, long position, long queuedMessages) {
    boolean flooding =
        meter.flood().suspects(position, leader.nanos())
            || (sealer.isSealing(lane) && meter.isHeaviest(position));
    return flooding && deliveries.hasQueue(lane, position, queuedMessages, ADMITTED_NANOS);
  }

  public void rehome(long id, int log) {
    leader
        .lanes()
        .find(id)
        .filter(
            lane ->
                !lane.isSealed()
                    && !sealer.isSealing(lane)
                    && log != leader.log()
                    && deliveries.areCaughtUp(lane))
        .ifPresent(
            lane -> sealer.begin(merges.move(lane, log, "to even out the logs"), child -> {}));
  }

  public NodeReport.OfLane report(Lane lane) {
    LaneMeter meter = meters.isWatched(lane) ? meters.of(lane) : null;
    double heat =
        meter == null
            ? 0
            : HotLaneDetector.of(
                    meter, deliveries.readersOf(lane, false).costNanos(), leader.tuning())
                .lately();
    return new NodeReport.OfLane(
        lane.id(),
        lane.info().topic(),
        lane.isSealed(),
        lane.index().start(),
        lane.end(),
        meters.messagesPerSecond(lane),
        meter == null ? 0 : meter.bytesPerSecond(),
        heat,
        meter == null ? List.of() : meter.hotKeys(),
        deliveries.report(lane));
  }
}
