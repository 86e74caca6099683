package dev.braid.broker.scaling;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.PeerMessage.QuietLane;
import dev.braid.broker.group.DeliveryManager;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.HotLaneDetector;
import dev.braid.broker.load.LaneMeter;
import dev.braid.broker.load.LaneMeters;
import dev.braid.broker.seal.SealPlan;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Decides when lanes merge back. Every log tells a lane's home log once it has been quiet for long
 * enough, and the home log merges adjacent ones in one seal, wherever they are ({@link
 * MergeCandidates}).
 *
 * <p>That freezes the other logs' lanes for two commits. So a lane of several keys, whose latency
 * is promised, moves home instead.
 */
final class MergePolicy {
  private static final double IDLE = 0.1;

  /** The most heat that a merged lane may start with: well short of a split. */
  static final double MERGED = 0.35;

  /** A lane that was quiet enough to move or merge need not prove it at length again. */
  private static final int SHORT_WAIT_SHARE = 10;

  /** When a lane was last above each of the two heats. */
  private static final class Calm {
    long idleSince;
    long calmSince;
    double heat;
    long costNanos;
    boolean wasBusy;
    boolean waitsForGroup;
    long moveAt = Long.MIN_VALUE;
  }

  private final LeaderContext leader;
  private final LaneMeters meters;
  private final DeliveryManager deliveries;
  private final Map<Long, Calm> history = new HashMap<>();
  private final MergeCandidates rows = new MergeCandidates();

  MergePolicy(LeaderContext leader, LaneMeters meters, DeliveryManager deliveries) {
    this.leader = leader;
    this.meters = meters;
    this.deliveries = deliveries;
  }

  /**
   * The moves and merges that are due.
   *
   * @param hasRoom asks this log to take so many more messages a second
   */
  List<SealPlan> due(List<Lane> open, DoublePredicate hasRoom) {
    List<Lane> fragments = open.stream().filter(lane -> !isWhole(lane) || !isHome(lane)).toList();
    history.keySet().retainAll(fragments.stream().map(Lane::id).collect(Collectors.toSet()));
    fragments.forEach(this::observe);
    List<SealPlan> plans = new ArrayList<>();
    List<QuietLane> here = new ArrayList<>();
    Map<Integer, List<QuietLane>> byHome = new TreeMap<>();
    for (Lane lane : fragments) {
      Calm calm = history.get(lane.id());
      int home = lane.info().origin().homeLog();
      if (!isReady(lane, calm.calmSince)) {
        continue;
      } else if (isHome(lane)) {
        here.add(describe(lane));
      } else if (lane.info().range().isWithinOneKey()) {
        byHome.computeIfAbsent(home, _ -> new ArrayList<>()).add(describe(lane));
      } else if (leader.nanos() >= calm.moveAt) {
        calm.moveAt = leader.nanos() + retryNanos(); // Its home may have no room.
        plans.add(move(lane, home, "quiet, so going home to merge"));
      }
    }
    byHome.forEach(
        (home, lanes) ->
            leader.node().peers().sendToLeader(new PeerMessage.Mergeable(home, lanes)));
    for (List<QuietLane> row : rows.due(here, leader.nanos(), retryNanos())) {
      double arriving =
          row.stream()
              .filter(it -> it.lane().log() != leader.log())
              .mapToDouble(QuietLane::messagesPerSecond)
              .sum();
      double rate = row.stream().mapToDouble(QuietLane::messagesPerSecond).sum();
      SealPlan plan =
          merge(
              row.stream().map(QuietLane::lane).toList(), rate, SealPlan.Urgency.IF_QUIET, "quiet");
      if (plan.leaving() > 0 || plan.remoteParents().isEmpty() || hasRoom.test(arriving)) {
        plans.add(plan);
      }
    }
    return plans;
  }

  void onMergeable(PeerMessage.Mergeable mergeable) {
    rows.onReported(mergeable.lanes(), leader.nanos());
  }

  private QuietLane describe(Lane lane) {
    Calm calm = history.get(lane.id());
    return new QuietLane(
        lane.info(),
        calm.heat,
        meters.messagesPerSecond(lane),
        (double) (leader.nanos() - calm.idleSince) / waitNanos(lane),
        lane.cursors().stream().mapToInt(it -> it.parking().subKeys().size()).max().orElse(0));
  }

  /** Whether what was reported of it still holds. */
  boolean mayFreeze(long id) {
    Lane lane = leader.lanes().get(id);
    return lane != null && history.containsKey(id) && isReady(lane, history.get(id).calmSince);
  }

  double heatNow(List<Lane> lanes) {
    return lanes.stream()
        .filter(lane -> history.containsKey(lane.id()))
        .mapToDouble(lane -> heatOf(lane, history.get(lane.id()).costNanos, HotLaneDetector::now))
        .sum();
  }

  private void observe(Lane lane) {
    long now = leader.nanos();
    boolean fresh = !history.containsKey(lane.id());
    Calm calm = history.computeIfAbsent(lane.id(), id -> new Calm());
    OptionalLong costNanos = deliveries.mergeCostNanos(lane, SplitPolicy.MAX_EXTRA_LANES);
    calm.waitsForGroup = costNanos.isEmpty();
    calm.costNanos = costNanos.orElseGet(() -> deliveries.readersOf(lane, false).costNanos());
    calm.heat = heatOf(lane, calm.costNanos, HotLaneDetector::lately);
    calm.idleSince = fresh || calm.heat > IDLE ? now : calm.idleSince;
    calm.calmSince = fresh || calm.heat > MERGED ? now : calm.calmSince;
    calm.wasBusy |= calm.heat > MERGED;
  }

  /** What could make it split again: its heaviest key, or more than slices are meant to carry. */
  private double heatOf(Lane lane, long costNanos, ToDoubleFunction<HotLaneDetector> measure) {
    LaneMeter meter = meters.of(lane);
    HotLaneDetector heat = HotLaneDetector.of(meter, costNanos, leader.tuning());
    return Math.max(
        measure.applyAsDouble(heat.whenSliced(leader.tuning())),
        measure.applyAsDouble(heat) * meter.heaviestShare());
  }

  private boolean isReady(Lane lane, long quietSince) {
    return leader.nanos() - quietSince >= waitNanos(lane)
        && !history.get(lane.id()).waitsForGroup
        && isAutomatic(lane);
  }

  private long waitNanos(Lane lane) {
    Seal.Kind cause = lane.birth().cause().orElse(Seal.Kind.SPLIT);
    boolean proven =
        !history.get(lane.id()).wasBusy
            && (cause == Seal.Kind.MERGE || (cause == Seal.Kind.MOVE && isHome(lane)));
    return quietNanos(lane) / (proven ? SHORT_WAIT_SHARE : 1);
  }

  private long retryNanos() {
    return leader.tuning().mergeQuietMillis() * Clock.MILLISECOND / SHORT_WAIT_SHARE;
  }

  private long quietNanos(Lane lane) {
    return Math.max(lane.info().origin().quietMillis(), leader.tuning().mergeQuietMillis())
        * Clock.MILLISECOND;
  }

  /** Whether its topic lets it be sealed with no operator. */
  boolean isAutomatic(Lane lane) {
    return leader
        .metadata()
        .topic(lane.info().topic())
        .filter(topic -> topic.settings().splitting())
        .isPresent();
  }

  private static boolean isWhole(Lane lane) {
    return lane.info().range().equals(lane.info().origin().root());
  }

  private boolean isHome(Lane lane) {
    return lane.info().origin().homeLog() == leader.log();
  }

  /** A whole starting lane that moves takes its home with it. */
  SealPlan move(Lane lane, int log, String reason) {
    return move(
        lane,
        log,
        isWhole(lane) ? log : lane.info().origin().homeLog(),
        SealPlan.Urgency.IF_ROOM,
        reason);
  }

  /** One that is lent does not, and comes back when it is quiet and there is room. */
  SealPlan lend(Lane lane, int log, String reason) {
    return move(lane, log, lane.info().origin().homeLog(), SealPlan.Urgency.IF_QUICKER, reason);
  }

  private SealPlan move(Lane lane, int log, int home, SealPlan.Urgency urgency, String reason) {
    LaneInfo.Origin origin = lane.info().origin();
    SealPlan.Piece piece =
        new SealPlan.Piece(lane.info().range(), meters.messagesPerSecond(lane), false);
    return new SealPlan(
        Seal.Kind.MOVE,
        List.of(lane),
        List.of(),
        List.of(piece),
        new LaneInfo.Origin(origin.root(), home, origin.depth(), origin.quietMillis()),
        List.of(log),
        urgency,
        reason);
  }

  SealPlan mergeByHand(List<Lane> row, String reason) {
    return merge(row.stream().map(Lane::info).toList(), 0, SealPlan.Urgency.URGENT, reason);
  }

  /**
   * A whole starting lane is born at home. Any other takes the place of one of its parents, so a
   * key that is still busy stays spread over its brokers.
   */
  private SealPlan merge(List<LaneInfo> row, double rate, SealPlan.Urgency urgency, String reason) {
    LaneInfo.Origin first = row.getFirst().origin();
    Range range = new Range(row.getFirst().range().start(), row.getLast().range().end());
    boolean whole = range.equals(first.root());
    int deepest = row.stream().mapToInt(lane -> lane.origin().depth()).max().orElseThrow();
    long quietMillis =
        row.stream().mapToLong(lane -> lane.origin().quietMillis()).max().orElseThrow();
    List<Lane> local =
        row.stream().flatMap(lane -> leader.lanes().find(lane.id()).stream()).toList();
    List<LaneInfo> remote = row.stream().filter(lane -> lane.log() != leader.log()).toList();
    return new SealPlan(
        Seal.Kind.MERGE,
        local,
        remote,
        List.of(new SealPlan.Piece(range, rate, whole || !local.isEmpty())),
        whole
            ? new LaneInfo.Origin(first.root(), leader.log(), 0, quietMillis)
            : new LaneInfo.Origin(
                first.root(), first.homeLog(), Math.max(1, deepest - 1), quietMillis),
        remote.stream().map(LaneInfo::log).distinct().toList(),
        urgency,
        reason);
  }
}
