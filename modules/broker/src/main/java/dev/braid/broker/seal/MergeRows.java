package dev.braid.broker.seal;

import dev.braid.broker.cluster.QuietLane;
import dev.braid.broker.lane.Parking;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A home log's choice of which quiet lanes to merge. All the descendants of a starting lane merge
 * as soon as they can. Fewer merge only if they are idle, and have waited for the rest.
 */
final class MergeRows {
  /** The lanes of one sale fall idle within seconds of each other, and should share one seal. */
  private static final double WAITED_FOR_THE_REST = 1.2;

  /** Long enough for one report to be lost. */
  private static final long REPORT_NANOS = 5 * SealPlanner.BEAT_NANOS / 2;

  /** Of the rate from which a key is large. */
  private static final double SMALL_PART = 0.25;

  private record Report(QuietLane lane, long at) {}

  private final Map<Long, Report> reports = new TreeMap<>();

  /** By lane, when a merge of it was last tried. */
  private final Map<Long, Long> triedAt = new HashMap<>();

  void onReported(List<QuietLane> lanes, long now) {
    lanes.forEach(lane -> reports.put(lane.lane().id(), new Report(lane, now)));
  }

  /**
   * Rows of adjacent lanes, among these and the reported ones, each in range order.
   *
   * @param largeKeyRate the messages a second from which a key stays split
   */
  List<List<QuietLane>> due(List<QuietLane> local, long now, long retryNanos, double largeKeyRate) {
    reports.values().removeIf(report -> now - report.at > REPORT_NANOS);
    triedAt.values().removeIf(at -> now - at > retryNanos);
    List<QuietLane> quiet =
        Stream.concat(local.stream(), reports.values().stream().map(Report::lane))
            .sorted(
                Comparator.<QuietLane>comparingInt(it -> it.lane().topic())
                    .thenComparingLong(it -> it.lane().range().start()))
            .toList();

    Stream<List<QuietLane>> whole = rows(quiet, largeKeyRate).stream().filter(MergeRows::isWhole);
    Stream<List<QuietLane>> partial =
        rows(quiet.stream().filter(it -> it.idleFor() >= 1).toList(), largeKeyRate).stream()
            .filter(row -> row.stream().anyMatch(it -> it.idleFor() >= WAITED_FOR_THE_REST));
    List<List<QuietLane>> due = new ArrayList<>();
    for (List<QuietLane> row : Stream.concat(whole, partial).toList()) {
      if (row.stream().noneMatch(it -> triedAt.containsKey(it.lane().id()))) {
        row.forEach(it -> triedAt.put(it.lane().id(), now));
        row.forEach(it -> reports.remove(it.lane().id()));
        due.add(row);
      }
    }
    return due;
  }

  /** Sub-keys are hashed, so any part of a key tells the rate of the whole. */
  private static boolean isOfALargeKey(QuietLane part, double largeKeyRate) {
    Range range = part.lane().range();
    return range.isWithinOneKey()
        && part.messagesPerSecond() * Position.keyRange(range.start()).width()
            > largeKeyRate * range.width();
  }

  /** A large key stays apart from its lane-mates, and only its smallest parts merge. */
  private static boolean keepsLargeKeysSplit(
      List<QuietLane> row, QuietLane next, double largeKeyRate) {
    List<QuietLane> longer = Stream.concat(row.stream(), Stream.of(next)).toList();
    return longer.stream().noneMatch(it -> isOfALargeKey(it, largeKeyRate))
        || (longer.stream().allMatch(it -> it.lane().range().isWithinOneKey())
            && longer.stream().mapToDouble(QuietLane::messagesPerSecond).sum()
                <= SMALL_PART * largeKeyRate);
  }

  /** The rows of two or more adjacent lanes, each as long as its heat allows. */
  private static List<List<QuietLane>> rows(List<QuietLane> lanes, double largeKeyRate) {
    List<List<QuietLane>> rows = new ArrayList<>();
    double heat = 0;
    int parked = 0;
    for (QuietLane lane : lanes) {
      heat += lane.heat();
      parked += lane.parked();
      if (rows.isEmpty()
          || heat > MergePolicy.MERGED
          || rows.getLast().size() == Limits.MERGE_LANES
          || parked > Parking.MAX_SUB_KEYS
          || !adjoins(rows.getLast().getLast().lane(), lane.lane())
          || !keepsLargeKeysSplit(rows.getLast(), lane, largeKeyRate)) {
        rows.add(new ArrayList<>());
        parked = lane.parked();
        heat = lane.heat();
      }
      rows.getLast().add(lane);
    }
    rows.removeIf(row -> row.size() < 2);
    return rows;
  }

  private static boolean isWhole(List<QuietLane> row) {
    Range root = row.getFirst().lane().origin().root();
    return row.getFirst().lane().range().start() == root.start()
        && row.getLast().lane().range().end() == root.end();
  }

  static boolean adjoins(LaneInfo left, LaneInfo right) {
    return left.topic() == right.topic()
        && left.range().end() == right.range().start()
        && left.origin().root().equals(right.origin().root());
  }
}
