package dev.braid.broker.seal;

import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.QuietLane;
import dev.braid.broker.group.DeliveryManager;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.HotLaneDetector;
import dev.braid.broker.load.Meter;
import dev.braid.broker.load.Meters;
import dev.braid.protocol.Backoff;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Decides when lanes merge back. Every log tells a lane's home log once it has been quiet for long
 * enough, and the home log merges adjacent ones in one seal, wherever they are ({@link MergeRows}).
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

  private static final int FEW_LANES = 8;

  /** A lane that its home declines waits twice as long each time, up to this many doublings. */
  private static final int MAX_DOUBLINGS = 6;

  /** A merge looks back this far at the last moment, in case a sale has just begun. */
  private static final int NOW_STEPS = 10;

  /** When a lane was last above each of the two heats. */
  private static final class Calm {
    long idleSince;
    long calmSince;
    double heat;
    long costNanos;
    boolean stirred;
    boolean waitsForGroup;
    long usedAt;
    long moveAt = Long.MIN_VALUE;
    int moves;
  }

  private final LeaderContext context;
  private final Meters meters;
  private final DeliveryManager deliveries;
  private final Supplier<LogLoads> loads;
  private final Map<Long, Calm> calms = new HashMap<>();
  private final MergeRows rows = new MergeRows();

  MergePolicy(
      LeaderContext context, Meters meters, DeliveryManager deliveries, Supplier<LogLoads> loads) {
    this.context = context;
    this.meters = meters;
    this.deliveries = deliveries;
    this.loads = loads;
  }

  /**
   * The moves and merges that are due.
   *
   * @param hasRoom asks this log to take so many more messages a second
   */
  List<Plan> due(List<Lane> open, DoublePredicate hasRoom, SealBudget.Breaker budget) {
    List<Lane> fragments = open.stream().filter(lane -> !isWhole(lane) || !isHome(lane)).toList();
    calms.keySet().retainAll(fragments.stream().map(Lane::id).collect(Collectors.toSet()));
    fragments.forEach(this::observe);
    double load =
        fragments.isEmpty() ? 0 : open.stream().mapToDouble(meters::messagesPerSecond).sum();
    List<Plan> plans = new ArrayList<>();
    List<QuietLane> here = new ArrayList<>();
    Map<Integer, List<QuietLane>> byHome = new TreeMap<>();
    Map<Integer, Double> leaving = new HashMap<>();
    for (Lane lane : fragments) {
      Calm calm = calms.get(lane.id());
      int home = lane.info().origin().homeLog();
      if (!isReady(lane, calm.calmSince)) {
        continue;
      } else if (isHome(lane)) {
        here.add(describe(lane));
      } else if (lane.info().range().isWithinOneKey()) {
        byHome.computeIfAbsent(home, _ -> new ArrayList<>()).add(describe(lane));
      } else if (context.nanos() >= calm.moveAt
          && loads
              .get()
              .room()
              .welcomes(home, leaving.getOrDefault(home, 0.0) + meters.messagesPerSecond(lane))
          && shouldGoHome(lane, calm, load, leaving.getOrDefault(home, 0.0))
          && budget.take()) {
        leaving.merge(home, meters.messagesPerSecond(lane), Double::sum);
        calm.moveAt =
            context.nanos() + new Backoff(retryNanos(), MAX_DOUBLINGS).nanos(calm.moves++);
        plans.add(move(lane, home, "quiet, so going home to merge"));
      }
    }
    byHome.forEach(
        (home, lanes) ->
            context.node().peers().sendToLeader(new PeerMessage.Mergeable(home, lanes)));
    for (List<QuietLane> row : rows.due(here, context.nanos(), retryNanos(), largeKeyRate())) {
      double arriving =
          row.stream()
              .filter(it -> it.lane().log() != context.log())
              .mapToDouble(QuietLane::messagesPerSecond)
              .sum();
      double rate = row.stream().mapToDouble(QuietLane::messagesPerSecond).sum();
      Plan plan =
          merge(row.stream().map(QuietLane::lane).toList(), rate, Plan.Urgency.IF_QUIET, "quiet");
      if (budget.hasRoom()
          && (plan.leaving() > 0 || plan.remoteParents().isEmpty() || hasRoom.test(arriving))
          && budget.take()) {
        plans.add(plan);
      }
    }
    return plans;
  }

  /**
   * A part of a starting lane goes home to merge. A whole one has nothing to merge with, so it goes
   * only if that redirects nobody, or if its home would still have under a quarter of this log's
   * load. (A log that has shed once has half.)
   *
   * @param leaving the load of the lanes that are going there with it
   */
  private boolean shouldGoHome(Lane lane, Calm calm, double load, double leaving) {
    if (!isWhole(lane)) {
      return isReady(lane, calm.idleSince) || isLeftOver(lane);
    }
    double most = load / 4 - leaving - meters.messagesPerSecond(lane);
    int home = lane.info().origin().homeLog();
    return isReady(lane, calm.usedAt)
        || (isReady(lane, calm.idleSince)
            && loads.get().quietest().stream()
                .anyMatch(log -> log.log() == home && log.messagesPerSecond() < most));
  }

  /**
   * A key that sends more stays split, or its lane would be most of some log's load. Among few
   * logs, only heat decides.
   */
  private double largeKeyRate() {
    LogLoads others = loads.get();
    return others.areMany()
        ? Math.max(
            others.medianMessagesPerSecond() / 2,
            LoadShedder.LEAST_LOAD * context.tuning().laneMessagesPerSecond())
        : Double.POSITIVE_INFINITY;
  }

  void onMergeable(PeerMessage.Mergeable mergeable) {
    rows.onReported(mergeable.lanes(), context.nanos());
  }

  private QuietLane describe(Lane lane) {
    Calm calm = calms.get(lane.id());
    return new QuietLane(
        lane.info(),
        calm.heat,
        meters.messagesPerSecond(lane),
        (double) (context.nanos() - calm.idleSince) / waitNanos(lane),
        lane.cursors().stream().mapToInt(it -> it.parking().subKeys().size()).max().orElse(0));
  }

  /** Whether what was reported of it still holds. */
  boolean mayFreeze(long id) {
    Lane lane = context.lanes().get(id);
    return lane != null && calms.containsKey(id) && isReady(lane, calms.get(id).calmSince);
  }

  double heatNow(List<Lane> lanes) {
    return lanes.stream()
        .filter(lane -> calms.containsKey(lane.id()))
        .mapToDouble(lane -> heatOf(lane, calms.get(lane.id()).costNanos, NOW_STEPS))
        .sum();
  }

  private void observe(Lane lane) {
    long now = context.nanos();
    boolean fresh = !calms.containsKey(lane.id());
    Calm calm = calms.computeIfAbsent(lane.id(), id -> new Calm());
    OptionalLong costNanos = deliveries.mergeCostNanos(lane, SplitPolicy.MAX_EXTRA_LANES);
    calm.waitsForGroup = costNanos.isEmpty();
    calm.costNanos = costNanos.orElseGet(() -> deliveries.readersOf(lane, false).costNanos());
    calm.heat = heatOf(lane, calm.costNanos, HotLaneDetector.LATELY_STEPS);
    calm.usedAt = fresh || calm.heat > 0 ? now : calm.usedAt;
    calm.idleSince = fresh || calm.heat > IDLE ? now : calm.idleSince;
    calm.calmSince = fresh || calm.heat > MERGED ? now : calm.calmSince;
    calm.stirred |= calm.heat > MERGED;
  }

  /** What could make it split again: its heaviest key, or more than slices are meant to carry. */
  private double heatOf(Lane lane, long costNanos, int steps) {
    Meter meter = meters.of(lane);
    HotLaneDetector detector = HotLaneDetector.of(meter, costNanos, context.tuning());
    double sliced = detector.whenSliced(context.tuning()).latest(steps);
    double whole = detector.latest(steps);
    return whole <= sliced ? sliced : Math.max(sliced, whole * meter.heaviestShare());
  }

  private boolean isReady(Lane lane, long quietSince) {
    return context.nanos() - quietSince >= waitNanos(lane)
        && !calms.get(lane.id()).waitsForGroup
        && isAutomatic(lane)
        && !new AnnouncedKeys(context).hold(lane.info());
  }

  private long waitNanos(Lane lane) {
    Seal.Kind cause = lane.birth().cause().orElse(Seal.Kind.SPLIT);
    boolean proven =
        !calms.get(lane.id()).stirred
            && (cause == Seal.Kind.MERGE || (cause == Seal.Kind.MOVE && isHome(lane)));
    return quietNanos(lane) / (proven ? SHORT_WAIT_SHARE : 1);
  }

  private long retryNanos() {
    return context.tuning().mergeQuietMillis() * Clock.MILLISECOND / SHORT_WAIT_SHARE;
  }

  private long quietNanos(Lane lane) {
    return Math.max(lane.info().origin().quietMillis(), context.tuning().mergeQuietMillis())
        * Clock.MILLISECOND;
  }

  /** Whether its topic lets it be sealed with no operator. */
  boolean isAutomatic(Lane lane) {
    return context
        .metadata()
        .topic(lane.info().topic())
        .filter(topic -> topic.settings().splitting())
        .isPresent();
  }

  /**
   * Whether it is a lane of ordinary keys, and one of the last of a family that has been merging.
   * Such a lane may never be idle, and yet belongs in the starting lane again.
   */
  private boolean isLeftOver(Lane lane) {
    LaneInfo info = lane.info();
    List<LaneInfo> family =
        context.metadata().lineage().openLanes(info.topic()).stream()
            .filter(other -> other.origin().root().equals(info.origin().root()))
            .toList();
    return family.size() <= FEW_LANES
        && family.stream().anyMatch(other -> other.parents().size() > 1);
  }

  boolean mayRehome(Lane lane) {
    return isWhole(lane) && isHome(lane) && isAutomatic(lane);
  }

  private static boolean isWhole(Lane lane) {
    return lane.info().range().equals(lane.info().origin().root());
  }

  private boolean isHome(Lane lane) {
    return lane.info().origin().homeLog() == context.log();
  }

  /** A whole starting lane that moves takes its home with it. */
  Plan move(Lane lane, int log, String reason) {
    return move(
        lane,
        log,
        isWhole(lane) ? log : lane.info().origin().homeLog(),
        Plan.Urgency.IF_ROOM,
        reason);
  }

  /** One that is lent does not, and comes back when it is quiet and there is room. */
  Plan lend(Lane lane, int log, Plan.Urgency urgency, String reason) {
    return move(lane, log, lane.info().origin().homeLog(), urgency, reason);
  }

  private Plan move(Lane lane, int log, int home, Plan.Urgency urgency, String reason) {
    LaneInfo.Origin origin = lane.info().origin();
    Plan.Piece piece = new Plan.Piece(lane.info().range(), meters.messagesPerSecond(lane), false);
    return new Plan(
        Seal.Kind.MOVE,
        List.of(lane),
        List.of(),
        List.of(piece),
        new LaneInfo.Origin(origin.root(), home, origin.depth(), origin.quietMillis()),
        List.of(log),
        urgency,
        reason);
  }

  Plan mergeByHand(List<Lane> row, String reason) {
    return merge(row.stream().map(Lane::info).toList(), 0, Plan.Urgency.URGENT, reason);
  }

  /**
   * A whole starting lane is born at home. Any other takes the place of one of its parents, so a
   * key that is still busy stays spread over its brokers.
   */
  private Plan merge(List<LaneInfo> row, double rate, Plan.Urgency urgency, String reason) {
    LaneInfo.Origin first = row.getFirst().origin();
    Range range = new Range(row.getFirst().range().start(), row.getLast().range().end());
    boolean whole = range.equals(first.root());
    int deepest = row.stream().mapToInt(lane -> lane.origin().depth()).max().orElseThrow();
    long quietMillis =
        row.stream().mapToLong(lane -> lane.origin().quietMillis()).max().orElseThrow();
    List<Lane> local =
        row.stream().flatMap(lane -> context.lanes().find(lane.id()).stream()).toList();
    List<LaneInfo> remote = row.stream().filter(lane -> lane.log() != context.log()).toList();
    return new Plan(
        Seal.Kind.MERGE,
        local,
        remote,
        List.of(new Plan.Piece(range, rate, whole || !local.isEmpty())),
        whole
            ? new LaneInfo.Origin(first.root(), context.log(), 0, quietMillis)
            : new LaneInfo.Origin(
                first.root(), first.homeLog(), Math.max(1, deepest - 1), quietMillis),
        remote.stream().map(LaneInfo::log).distinct().toList(),
        urgency,
        reason);
  }
}
