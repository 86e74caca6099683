package dev.braid.broker.scaling;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.WarmPeers;
import dev.braid.broker.group.DeliveryManager;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.RangeSplitter;
import dev.braid.broker.load.FloodDetector;
import dev.braid.broker.load.HotLaneDetector;
import dev.braid.broker.load.LaneMeter;
import dev.braid.broker.load.LaneMeters;
import dev.braid.broker.seal.SealPlan;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides whether a lane splits, and how. */
final class SplitPolicy {
  static final int MAX_WAYS = 32;

  /** The heat that each child is meant to have. */
  private static final double CHILD_HEAT = 0.25;

  private static final int LARGE_WAYS = 8;
  private static final int LANES_PER_LOG = 2;
  private static final double SMALL_SHARE_OF_GROUP = 0.03;

  private static final int MAX_DEPTH = 16;
  static final int MAX_EXTRA_LANES = 2_048;

  private static final int MAX_QUIET_FACTOR = 16;

  private final LeaderContext context;
  private final LaneMeters meters;
  private final DeliveryManager feeds;
  private final Supplier<List<PeerMessage.Load>> quietestLogs;

  SplitPolicy(
      LeaderContext context,
      LaneMeters meters,
      DeliveryManager feeds,
      Supplier<List<PeerMessage.Load>> quietestLogs) {
    this.context = context;
    this.meters = meters;
    this.feeds = feeds;
    this.quietestLogs = quietestLogs;
  }

  /** Whether it may split by itself. */
  boolean isAllowed(Lane lane) {
    LaneInfo info = lane.info();
    return info.range().width() > 1
        && info.origin().depth() < MAX_DEPTH
        && context
            .metadata()
            .topic(info.topic())
            .filter(
                topic ->
                    topic.settings().splitting()
                        && context.metadata().lineage().openLanes(topic.id()).size()
                            < topic.startingLanes() + MAX_EXTRA_LANES)
            .isPresent();
  }

  /** Tells the lane's flood detector what a message costs, and returns that. */
  long updateCost(Lane lane) {
    long costNanos = isAllowed(lane) ? feeds.readersOf(lane, true).costNanos() : 0;
    meters.of(lane).flood().setCost(lane.info().range().isWithinOneKey() ? 0 : costNanos);
    return costNanos;
  }

  Optional<SealPlan> ifHot(Lane lane) {
    LaneMeter meter = meters.of(lane);
    boolean shared = !lane.info().range().isWithinOneKey();
    long costNanos = updateCost(lane);
    if (!meter.isActive() || !isAllowed(lane)) {
      return Optional.empty();
    }
    HotLaneDetector heat = HotLaneDetector.of(meter, costNanos, context.tuning());
    HotLaneDetector sliced = heat.whenSliced(context.tuning());
    return sliced
        .alarm(shared)
        .flatMap(alarm -> planFor(lane, sliced, alarm))
        .or(
            () ->
                shared && heat.perMessage() > sliced.perMessage()
                    ? ifFewKeysAreHot(lane, heat)
                    : Optional.empty())
        .or(() -> ifFlooded(lane, heat));
  }

  /** Slices can carry a crowd of keys for slow workers. Keys that outweigh the rest leave. */
  private Optional<SealPlan> ifFewKeysAreHot(Lane lane, HotLaneDetector heat) {
    return heat.alarm(true)
        .flatMap(
            alarm -> {
              List<Long> keys = heat.meter().dominantKeys(alarm.steps());
              return keys.isEmpty() ? Optional.empty() : planForKeys(lane, heat, alarm, keys);
            });
  }

  private Optional<SealPlan> ifFlooded(Lane lane, HotLaneDetector heat) {
    FloodDetector flood = heat.meter().flood();
    long now = context.nanos();
    if (!flood.isFlooded(now)) {
      return Optional.empty();
    }
    double rate = flood.messagesPerSecond(now);
    String reason =
        "one key sends %d messages a second, and is %d ms of work over its share"
            .formatted(Math.round(rate), flood.queueNanos(now) / Clock.MILLISECOND);
    var alarm =
        new HotLaneDetector.Alarm(rate * heat.perMessage(), LaneMeter.RECENT_STEPS, true, reason);
    return planForKeys(lane, heat, alarm, List.of(flood.key()));
  }

  /**
   * A key gets as many lanes as its brokers need. Slices spread it over its workers, so for their
   * sake it gets only a few lanes on each log; and none if it is small beside the group, as an
   * ordinary merchant with slow workers is. A key that has one lane never lingers.
   */
  private Optional<SealPlan> planForKeys(
      Lane lane, HotLaneDetector heat, HotLaneDetector.Alarm alarm, List<Long> keys) {
    double rate = alarm.heat() / heat.perMessage();
    boolean small =
        alarm.heat() < SMALL_SHARE_OF_GROUP * feeds.readersOf(lane, true).spareWorkers();
    int logs = context.metadata().logsOfLanes().size();
    int forWorkers =
        small
            ? 1
            : Math.min(
                LANES_PER_LOG * logs * keys.size(), fitToLogs(waysFor(lane, alarm.heat(), rate)));
    int forBrokers =
        (int) Math.ceil(rate * heat.whenSliced(context.tuning()).perMessage() / CHILD_HEAT);
    int ways = Math.max(forWorkers, Math.min(MAX_WAYS, Math.max(forBrokers, keys.size())));
    long[] sample =
        Arrays.stream(heat.meter().sample(alarm.steps()))
            .filter(position -> keys.contains(Position.keyStart(position)))
            .toArray();
    List<Long> edges =
        keys.stream().flatMap(key -> Stream.of(key, Position.keyRange(key).end())).toList();
    List<RangeSplitter.Piece> pieces = RangeSplitter.of(lane.info().range(), sample, ways, edges);
    return plan(lane, RangeSplitter.levelled(pieces), rate, 0, urgencyOf(alarm), alarm.reason());
  }

  private Optional<SealPlan> planFor(Lane lane, HotLaneDetector heat, HotLaneDetector.Alarm alarm) {
    double rate = alarm.heat() / heat.perMessage();
    int ways = fitToLogs(waysFor(lane, alarm.heat(), rate));
    long[] sample = heat.meter().sample(alarm.steps());
    List<RangeSplitter.Piece> pieces =
        RangeSplitter.of(lane.info().range(), sample, ways, List.of());
    return plan(
        lane, RangeSplitter.levelled(pieces), rate, 1.0 / ways, urgencyOf(alarm), alarm.reason());
  }

  private static SealPlan.Urgency urgencyOf(HotLaneDetector.Alarm alarm) {
    return alarm.urgent() ? SealPlan.Urgency.URGENT : SealPlan.Urgency.EARLY;
  }

  private int waysFor(Lane lane, double heat, double rate) {
    // More lanes than there are workers to read them help only the brokers.
    long useful =
        Math.max(
            feeds.readersOf(lane, true).spareWorkers() + 1L,
            Math.round(rate / context.tuning().laneMessagesPerSecond() / CHILD_HEAT));
    return Math.clamp(Math.min((long) Math.ceil(heat / CHILD_HEAT), useful), 2, MAX_WAYS);
  }

  /** For {@link LoadShedder}, which has chosen how many. */
  Optional<SealPlan> inPieces(Lane lane, int ways, String reason) {
    return plan(
        lane,
        RangeSplitter.levelled(
            RangeSplitter.of(
                lane.info().range(), meters.of(lane).sample(LaneMeter.STEPS), ways, List.of())),
        meters.messagesPerSecond(lane),
        1.0 / ways,
        SealPlan.Urgency.IF_QUICKER,
        reason);
  }

  /**
   * With more children than logs, a few more give every log the same number. With logs to spare, a
   * large split takes more of them, since nobody knows how much room a broker has left.
   */
  private int fitToLogs(int ways) {
    int logs = Math.max(1, context.metadata().logsOfLanes().size());
    if (ways >= LARGE_WAYS && ways < logs) {
      return Math.clamp(Math.min(2 * ways, logs - logs / 6), ways, MAX_WAYS);
    }
    int even = Math.ceilDiv(ways, logs) * logs;
    return ways > logs && even <= MAX_WAYS ? even : ways;
  }

  Optional<SealPlan> byHand(Lane lane, int ways, String reason) {
    List<RangeSplitter.Piece> pieces =
        RangeSplitter.of(
            lane.info().range(), meters.of(lane).sample(LaneMeter.STEPS), ways, List.of());
    return plan(
        lane,
        pieces.size() == ways ? pieces : RangeSplitter.evenly(lane.info().range(), ways),
        meters.messagesPerSecond(lane),
        -1,
        SealPlan.Urgency.URGENT,
        reason);
  }

  /**
   * The lightest pieces, up to {@code stayingShare} in all, are the lane-mates: they stay where
   * they are. A part of a hot key may yet grow, so it must be lighter still.
   */
  private Optional<SealPlan> plan(
      Lane lane,
      List<RangeSplitter.Piece> pieces,
      double rate,
      double stayingShare,
      SealPlan.Urgency urgency,
      String reason) {
    if (pieces.size() < 2) {
      return Optional.empty();
    }
    Set<Range> staying = new HashSet<>();
    double share = 0;
    for (RangeSplitter.Piece piece :
        pieces.stream().sorted(Comparator.comparingDouble(RangeSplitter.Piece::share)).toList()) {
      share += piece.share();
      if (share <= (piece.range().isWithinOneKey() ? stayingShare / 2 : stayingShare)) {
        staying.add(piece.range());
      }
    }
    List<SealPlan.Piece> children =
        pieces.stream()
            .map(
                piece ->
                    new SealPlan.Piece(
                        piece.range(), piece.share() * rate, staying.contains(piece.range())))
            .toList();
    LaneInfo.Origin origin = lane.info().origin();
    LaneInfo.Origin inherited =
        new LaneInfo.Origin(
            origin.root(), origin.homeLog(), origin.depth() + 1, quietMillisAfter(lane));
    return Optional.of(
        new SealPlan(
            Seal.Kind.SPLIT,
            List.of(lane),
            List.of(),
            children,
            inherited,
            candidates(pieces.size() - staying.size()),
            urgency,
            reason));
  }

  /**
   * A lane that splits soon after it merged was merged too soon, so its children wait twice as
   * long.
   */
  private long quietMillisAfter(Lane lane) {
    long usual = context.tuning().mergeQuietMillis();
    long last = Math.max(usual, lane.info().origin().quietMillis());
    if (lane.birth().cause().filter(Seal.Kind.MERGE::equals).isEmpty()) {
      return last;
    }
    return context.logMillis() - lane.birth().timeMillis() < 2 * last
        ? Math.min(2 * last, MAX_QUIET_FACTOR * usual)
        : usual;
  }

  /**
   * Logs whose leaders are {@link WarmPeers}, and first those that the controller last listed as
   * quietest. Their answers bring their true loads.
   */
  private List<Integer> candidates(int children) {
    Set<Integer> warm = Set.copyOf(WarmPeers.of(context.metadata(), context.node().id()));
    Set<Integer> quiet =
        quietestLogs.get().stream().map(PeerMessage.Load::log).collect(Collectors.toSet());
    List<LogInfo> logs = new ArrayList<>(context.metadata().logsOfLanes());
    Collections.shuffle(logs, context.node().host().random());
    return logs.stream()
        .filter(log -> log.id() != context.log())
        .filter(log -> quiet.isEmpty() || quiet.contains(log.id()) || warm.contains(log.leader()))
        .sorted(
            Comparator.<LogInfo, Boolean>comparing(
                    log -> !warm.contains(log.leader()) && log.leader() != context.node().id())
                .thenComparing(log -> !quiet.contains(log.id())))
        .limit(children + children / 4 + 1)
        .map(LogInfo::id)
        .toList();
  }
}
