package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.group.Feeds;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Cuts;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Decides whether a lane splits, and how. */
final class Splits {
  static final int MAX_WAYS = 32;

  /** The heat that each child is meant to have. */
  private static final double CHILD_HEAT = 0.25;

  private static final long SETTLING_MILLIS = 5_000;
  private static final int SETTLING_WAYS = 4;
  private static final int LARGE_WAYS = 8;

  private static final int MAX_DEPTH = 16;
  static final int MAX_EXTRA_LANES = 2_048;

  private static final int MAX_QUIET_FACTOR = 16;

  private final Term term;
  private final Meters meters;
  private final Feeds feeds;
  private final Supplier<List<PeerMessage.Load>> quietestLogs;

  Splits(Term term, Meters meters, Feeds feeds, Supplier<List<PeerMessage.Load>> quietestLogs) {
    this.term = term;
    this.meters = meters;
    this.feeds = feeds;
    this.quietestLogs = quietestLogs;
  }

  /** Whether it may split by itself. */
  boolean isAllowed(Lane lane) {
    LaneInfo info = lane.info();
    return info.range().width() > 1
        && info.origin().depth() < MAX_DEPTH
        && term.directory()
            .topic(info.topic())
            .filter(
                topic ->
                    topic.settings().splitting()
                        && term.directory().lineage().openLanes(topic.id()).size()
                            < topic.startingLanes() + MAX_EXTRA_LANES)
            .isPresent();
  }

  Optional<Plan> ifHot(Lane lane) {
    Meter meter = meters.of(lane);
    if (!isAllowed(lane)) {
      meter.floodAt(Long.MAX_VALUE);
      return Optional.empty();
    }
    Heat heat = Heat.of(meter, feeds.readersOf(lane, true).costNanos(), term.tuning());
    boolean shared = !lane.info().range().isWithinOneKey();
    meter.floodAt(shared ? heat.floodMessages() : Long.MAX_VALUE);
    if (meter.latestMessages() == 0 && meter.savedInFact(2) == 0) {
      return Optional.empty();
    }
    return heat.alarm(shared, feeds.unreadNanos(lane, 0))
        .flatMap(alarm -> planFor(lane, heat, alarm));
  }

  private Optional<Plan> planFor(Lane lane, Heat heat, Heat.Alarm alarm) {
    boolean young = term.logMillis() - lane.birth().timeMillis() < SETTLING_MILLIS;
    boolean settling = young && lane.info().range().isWithinOneKey();
    double rate = alarm.heat() / heat.perMessage();
    // More lanes than there are workers to read them help only the brokers.
    long useful =
        Math.max(
            feeds.readersOf(lane, true).spareWorkers() + 1L,
            Math.round(rate / term.tuning().laneMessagesPerSecond() / CHILD_HEAT));
    int ways =
        fitToLogs(
            Math.clamp(
                Math.min((long) Math.ceil(alarm.heat() / CHILD_HEAT), useful),
                2,
                settling ? SETTLING_WAYS : MAX_WAYS));
    return plan(
        lane,
        Cuts.levelled(
            Cuts.of(lane.info().range(), heat.meter().sample(alarm.steps()), ways, List.of())),
        rate,
        1.0 / ways,
        alarm.urgent() ? Plan.Urgency.URGENT : Plan.Urgency.EARLY,
        alarm.reason());
  }

  /** For {@link LoadShedder}, which has chosen how many. */
  Optional<Plan> inPieces(Lane lane, int ways, String reason) {
    return plan(
        lane,
        Cuts.levelled(Cuts.of(lane.info().range(), meters.of(lane).sample(), ways, List.of())),
        meters.messagesPerSecond(lane),
        1.0 / ways,
        Plan.Urgency.IF_ROOM,
        reason);
  }

  /**
   * With more children than logs, a few more give every log the same number. With logs to spare, a
   * large split takes more of them, since nobody knows how much room a broker has left.
   */
  private int fitToLogs(int ways) {
    int logs = Math.max(1, term.directory().logsOfLanes().size());
    if (ways >= LARGE_WAYS && ways < logs) {
      return Math.clamp(Math.min(2 * ways, logs - logs / 6), ways, MAX_WAYS);
    }
    int even = Math.ceilDiv(ways, logs) * logs;
    return ways > logs && even <= MAX_WAYS ? even : ways;
  }

  Optional<Plan> byHand(Lane lane, int ways, String reason) {
    List<Cuts.Piece> pieces =
        Cuts.of(lane.info().range(), meters.of(lane).sample(), ways, List.of());
    return plan(
        lane,
        pieces.size() == ways ? pieces : Cuts.evenly(lane.info().range(), ways),
        meters.messagesPerSecond(lane),
        -1,
        Plan.Urgency.URGENT,
        reason);
  }

  /**
   * The lightest pieces, up to {@code stayingShare} in all, are the lane-mates: they stay where
   * they are. A part of a hot key may yet grow, so it must be lighter still.
   */
  private Optional<Plan> plan(
      Lane lane,
      List<Cuts.Piece> pieces,
      double rate,
      double stayingShare,
      Plan.Urgency urgency,
      String reason) {
    if (pieces.size() < 2) {
      return Optional.empty();
    }
    Set<Range> staying = new HashSet<>();
    double share = 0;
    for (Cuts.Piece piece :
        pieces.stream().sorted(Comparator.comparingDouble(Cuts.Piece::share)).toList()) {
      share += piece.share();
      if (share <= (piece.range().isWithinOneKey() ? stayingShare / 2 : stayingShare)) {
        staying.add(piece.range());
      }
    }
    if (stayingShare > 0 && isOneKeysFlood(pieces)) {
      pieces.stream()
          .map(Cuts.Piece::range)
          .filter(it -> !it.isWithinOneKey())
          .forEach(staying::add);
    }
    List<Plan.Piece> children =
        pieces.stream()
            .map(
                piece ->
                    new Plan.Piece(
                        piece.range(), piece.share() * rate, staying.contains(piece.range())))
            .toList();
    LaneInfo.Origin origin = lane.info().origin();
    LaneInfo.Origin inherited =
        new LaneInfo.Origin(
            origin.root(), origin.homeLog(), origin.depth() + 1, quietMillisAfter(lane));
    return Optional.of(
        new Plan(
            Seal.Kind.SPLIT,
            List.of(lane),
            List.of(),
            children,
            inherited,
            candidates(pieces.size() - staying.size()),
            urgency,
            reason));
  }

  /** Whether keys that have been set apart carry most of the load. */
  private static boolean isOneKeysFlood(List<Cuts.Piece> pieces) {
    return pieces.stream()
            .filter(it -> it.range().isWithinOneKey())
            .mapToDouble(Cuts.Piece::share)
            .sum()
        > 0.75;
  }

  /**
   * A lane that splits soon after it merged was merged too soon, so its children wait twice as
   * long.
   */
  private long quietMillisAfter(Lane lane) {
    long usual = term.tuning().mergeQuietMillis();
    long last = Math.max(usual, lane.info().origin().quietMillis());
    if (lane.birth().cause().filter(Seal.Kind.MERGE::equals).isEmpty()) {
      return last;
    }
    return term.logMillis() - lane.birth().timeMillis() < 2 * last
        ? Math.min(2 * last, MAX_QUIET_FACTOR * usual)
        : usual;
  }

  /**
   * The controller's hints, however old, or else any logs at all. Their answers bring their true
   * loads.
   */
  private List<Integer> candidates(int children) {
    List<Integer> logs =
        quietestLogs.get().stream()
            .map(PeerMessage.Load::log)
            .collect(Collectors.toCollection(ArrayList::new));
    if (logs.isEmpty()) {
      term.directory().logsOfLanes().forEach(log -> logs.add(log.id()));
    }
    logs.removeIf(log -> log == term.log());
    Collections.shuffle(logs, term.node().host().random());
    return List.copyOf(logs.subList(0, Math.min(logs.size(), children + children / 4 + 1)));
  }
}
