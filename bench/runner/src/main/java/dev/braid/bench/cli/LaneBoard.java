package dev.braid.bench.cli;

import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Lineage.Seal;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.run.Watcher;
import dev.braid.bench.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * The demo's view: a bar for each busy lane, redrawn on a terminal and otherwise printed on change.
 */
final class LaneBoard implements Watcher {
  private static final int BAR = 40;

  /** The board must fit in 24 rows, since what has scrolled away cannot be redrawn. */
  private static final int LANES_SHOWN = 14;

  private static final int SEALS_SHOWN = 3;
  private static final long LOGGED_EVERY = 10 * Time.SECOND;

  private final boolean terminal = ProgressLine.isTerminal();
  private long linesDrawn;
  private int sealsLogged;
  private long loggedAt = -Time.NEVER;

  @Override
  public void announce(String step) {
    System.out.println(step);
  }

  @Override
  public void show(Moment moment) {
    int seals = moment.cluster().lineage().seals().size();
    if (terminal) {
      String board = draw(moment);
      // Wrapping is off while it draws, so that a narrow window does not spoil the count of lines.
      System.out.print(
          (linesDrawn > 0 ? "\033[" + linesDrawn + "F" : "")
              + "\033[J\033[?7l"
              + board
              + "\033[?7h");
      linesDrawn = board.lines().count();
    } else if (seals != sealsLogged || moment.now() - loggedAt >= LOGGED_EVERY) {
      sealsLogged = seals;
      loggedAt = moment.now();
      System.out.print(draw(moment));
    }
  }

  private static String draw(Moment moment) {
    Snapshot cluster = moment.cluster();
    String key = moment.plan().hotKeys().getFirst();
    double capacity = 1e6 / moment.plan().workload().groups().getFirst().handler().costMicros();
    StringBuilder board =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%n%.0f s: %s%n%,.0f messages a second. Delivery p99: %s %.1f ms, everyone else"
                    + " %.1f ms%n%n%8s %5s %10s  share of what one worker can take%n",
                Time.seconds(moment.now()),
                caption(moment, key),
                moment.status().ackRate(),
                key,
                moment.status().hotP99Millis(),
                moment.status().quietP99Millis(),
                "lane",
                "node",
                "a second"));
    List<Lane> open = cluster.lineage().open();
    for (Lane lane : busiest(open, cluster)) {
      double rate = cluster.activityOf(lane).rate();
      int filled = Math.clamp(Math.round(BAR * rate / capacity), 0, BAR);
      board.append(
          String.format(
              Locale.ROOT,
              "%8d %5d %,10.0f  %s%s %s%n",
              lane.id(),
              cluster.leaderOf(lane),
              rate,
              "#".repeat(filled),
              ".".repeat(BAR - filled),
              lane.range().overlaps(Span.ofKey(key)) ? key : ""));
    }
    if (open.size() > LANES_SHOWN) {
      board.append("  and %d quieter lanes%n".formatted(open.size() - LANES_SHOWN));
    }
    List<Seal> seals = cluster.lineage().seals();
    for (Seal seal : seals.subList(Math.max(0, seals.size() - SEALS_SHOWN), seals.size())) {
      board.append(
          "  %s %s into %d: %s%n"
              .formatted(
                  seal.isSplit() ? "split" : seal.isMerge() ? "merged" : "moved",
                  seal.parents(),
                  seal.children().size(),
                  seal.reason()));
    }
    return board.toString();
  }

  private static List<Lane> busiest(List<Lane> lanes, Snapshot cluster) {
    List<Lane> busiest =
        lanes.stream()
            .sorted(Comparator.comparingDouble(lane -> -cluster.activityOf(lane).rate()))
            .limit(LANES_SHOWN)
            .toList();
    return lanes.stream().filter(busiest::contains).toList();
  }

  private static String caption(Moment moment, String key) {
    Workload workload = moment.plan().workload();
    Workload.Surge sale = workload.surges().getFirst();
    double now = Time.seconds(moment.now());
    if (now > workload.durationSeconds()) {
      return moment.phase() + ", to check every message";
    } else if (now < sale.atSeconds()) {
      return "an ordinary day";
    } else if (now < sale.endSeconds()) {
      return String.format(
          Locale.ROOT, "FLASH SALE: %s sends %,.0f a second", key, sale.rateAt(now));
    }
    return moment.cluster().lineage().open().size() > workload.cluster().lanes()
        ? "the sale is over; lanes that stay quiet will merge"
        : "back to the starting lanes";
  }
}
