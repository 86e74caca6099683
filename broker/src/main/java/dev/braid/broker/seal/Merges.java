package dev.braid.broker.seal;

import dev.braid.broker.group.Feeds;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides when lanes merge back. The quiet descendants of a starting lane first move to its home
 * log; there, adjacent ones are sealed together. So no step needs two logs to agree, and no merge
 * goes beyond the starting lanes.
 */
final class Merges {
  private static final double IDLE = 0.1;

  /** The most heat that a merged lane may start with: well short of a split. */
  private static final double MERGED = 0.35;

  /** A lane that was quiet enough to move or merge need not prove it at length again. */
  private static final int SHORT_WAIT_SHARE = 10;

  private static final int FEW_LANES = 8;

  /** When a lane was last above each of the two heats. */
  private static final class Calm {
    long idleSince;
    long calmSince;
    double heat;
    boolean stirred;
    boolean waitsForGroup;
    long moveAt = Long.MIN_VALUE;
  }

  private final Term term;
  private final Meters meters;
  private final Feeds feeds;
  private final Map<Long, Calm> calms = new HashMap<>();

  Merges(Term term, Meters meters, Feeds feeds) {
    this.term = term;
    this.meters = meters;
    this.feeds = feeds;
  }

  /** The moves and merges that are due among these open lanes. */
  List<Plan> due(List<Lane> open) {
    List<Lane> fragments =
        open.stream()
            .filter(lane -> !isWhole(lane) || !isHome(lane))
            .sorted(
                Comparator.<Lane>comparingInt(lane -> lane.info().topic())
                    .thenComparingLong(lane -> lane.info().range().start()))
            .toList();
    calms.keySet().retainAll(fragments.stream().map(Lane::id).collect(Collectors.toSet()));
    fragments.forEach(this::observe);
    List<Plan> plans = new ArrayList<>();
    for (Lane lane : fragments) {
      Calm calm = calms.get(lane.id());
      if (!isHome(lane)
          && term.nanos() >= calm.moveAt
          && (isReady(lane, calm.idleSince)
              || (isReady(lane, calm.calmSince) && isLeftOver(lane)))) {
        // Its home may have no room.
        calm.moveAt = term.nanos() + quietNanos(lane) / SHORT_WAIT_SHARE;
        plans.add(move(lane, lane.info().origin().homeLog(), "quiet, so going home to merge"));
      }
    }
    List<List<Lane>> whole =
        rows(fragments, lane -> isReady(lane, calms.get(lane.id()).calmSince)).stream()
            .filter(row -> rangeOf(row).equals(row.getFirst().info().origin().root()))
            .toList();
    List<List<Lane>> rows =
        whole.isEmpty()
            ? rows(fragments, lane -> isReady(lane, calms.get(lane.id()).idleSince))
            : whole;
    rows.forEach(row -> plans.add(merge(row, "quiet")));
    return plans;
  }

  private void observe(Lane lane) {
    long now = term.nanos();
    boolean fresh = !calms.containsKey(lane.id());
    Calm calm = calms.computeIfAbsent(lane.id(), id -> new Calm());
    OptionalLong costNanos = feeds.mergeCostNanos(lane, Splits.MAX_EXTRA_LANES);
    calm.waitsForGroup = costNanos.isEmpty();
    calm.heat =
        Heat.of(
                meters.of(lane),
                costNanos.orElseGet(() -> feeds.readersOf(lane, false).costNanos()),
                term.tuning())
            .lately();
    calm.idleSince = fresh || calm.heat > IDLE ? now : calm.idleSince;
    calm.calmSince = fresh || calm.heat > MERGED ? now : calm.calmSince;
    calm.stirred |= calm.heat > MERGED;
  }

  private boolean isReady(Lane lane, long quietSince) {
    boolean proven =
        isHome(lane)
            && !calms.get(lane.id()).stirred
            && lane.birth().cause().filter(cause -> cause != Seal.Kind.SPLIT).isPresent();
    return term.nanos() - quietSince >= quietNanos(lane) / (proven ? SHORT_WAIT_SHARE : 1)
        && !calms.get(lane.id()).waitsForGroup
        && isAutomatic(lane);
  }

  private long quietNanos(Lane lane) {
    return Math.max(lane.info().origin().quietMillis(), term.tuning().mergeQuietMillis())
        * Clock.MILLISECOND;
  }

  /** Whether its topic lets it be sealed with no operator. */
  boolean isAutomatic(Lane lane) {
    return term.directory()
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
    if (info.range().isWithinOneKey()) {
      return false;
    }
    List<LaneInfo> family =
        term.directory().lineage().openLanes(info.topic()).stream()
            .filter(other -> other.origin().root().equals(info.origin().root()))
            .toList();
    return family.size() <= FEW_LANES
        && family.stream().anyMatch(other -> other.parents().size() > 1);
  }

  private static boolean isWhole(Lane lane) {
    return lane.info().range().equals(lane.info().origin().root());
  }

  private boolean isHome(Lane lane) {
    return lane.info().origin().homeLog() == term.log();
  }

  /**
   * The rows of two or more adjacent lanes at home that pass the test, each as long as its heat
   * allows.
   */
  private List<List<Lane>> rows(List<Lane> fragments, Predicate<Lane> test) {
    List<List<Lane>> rows = new ArrayList<>();
    double heat = 0;
    int parked = 0;
    for (Lane lane : fragments) {
      if (isHome(lane) && test.test(lane)) {
        heat += calms.get(lane.id()).heat;
        parked += mostParked(lane);
        if (rows.isEmpty()
            || heat > MERGED
            || rows.getLast().size() == Limits.MERGE_LANES
            || parked > Parking.MAX_SUB_KEYS
            || !adjoins(rows.getLast().getLast(), lane)) {
          rows.add(new ArrayList<>());
          parked = mostParked(lane);
          heat = calms.get(lane.id()).heat;
        }
        rows.getLast().add(lane);
      }
    }
    rows.removeIf(row -> row.size() < 2);
    return rows;
  }

  private static int mostParked(Lane lane) {
    return lane.cursors().stream().mapToInt(it -> it.parking().subKeys().size()).max().orElse(0);
  }

  static boolean adjoins(Lane left, Lane right) {
    LaneInfo a = left.info();
    LaneInfo b = right.info();
    return a.topic() == b.topic()
        && a.range().end() == b.range().start()
        && a.origin().root().equals(b.origin().root());
  }

  private static Range rangeOf(List<Lane> row) {
    return new Range(row.getFirst().info().range().start(), row.getLast().info().range().end());
  }

  /** A whole starting lane that moves takes its home with it. */
  Plan move(Lane lane, int log, String reason) {
    return move(lane, log, isWhole(lane) ? log : lane.info().origin().homeLog(), reason);
  }

  /** One that is lent does not, and comes back when it is quiet and there is room. */
  Plan lend(Lane lane, int log, String reason) {
    return move(lane, log, lane.info().origin().homeLog(), reason);
  }

  private Plan move(Lane lane, int log, int home, String reason) {
    LaneInfo.Origin origin = lane.info().origin();
    Plan.Piece piece = new Plan.Piece(lane.info().range(), meters.messagesPerSecond(lane), false);
    return new Plan(
        Seal.Kind.MOVE,
        List.of(lane),
        List.of(piece),
        new LaneInfo.Origin(origin.root(), home, origin.depth(), origin.quietMillis()),
        List.of(log),
        Plan.Urgency.IF_ROOM,
        reason);
  }

  Plan merge(List<Lane> row, String reason) {
    LaneInfo.Origin first = row.getFirst().info().origin();
    boolean whole = rangeOf(row).equals(first.root());
    int depth =
        whole
            ? 0
            : Math.max(
                1,
                row.stream().mapToInt(lane -> lane.info().origin().depth()).max().orElseThrow()
                    - 1);
    long quietMillis =
        row.stream().mapToLong(lane -> lane.info().origin().quietMillis()).max().orElseThrow();
    LaneInfo.Origin origin =
        new LaneInfo.Origin(first.root(), whole ? term.log() : first.homeLog(), depth, quietMillis);
    return new Plan(
        Seal.Kind.MERGE,
        row,
        List.of(new Plan.Piece(rangeOf(row), 0, true)),
        origin,
        List.of(),
        Plan.Urgency.URGENT,
        reason);
  }
}
