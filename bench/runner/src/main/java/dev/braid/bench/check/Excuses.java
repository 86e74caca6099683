package dev.braid.bench.check;

import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Lineage.Seal;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.history.Timeline.Outage;
import dev.braid.bench.history.Timeline.Strike;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which waits the faults of a run excuse from promise 6. */
public final class Excuses {
  public static final long GRACE = 5 * Time.SECOND;

  /** How far around a strike a lane of the victim's logs may have been born or sealed unseen. */
  private static final long UNSEEN = 500 * Time.MILLISECOND;

  private record Excuse(long from, long until, List<Span> ranges) {}

  private final List<Excuse> excuses = new ArrayList<>();

  Excuses(Timeline timeline) {
    for (Strike strike : timeline.strikes()) {
      excuses.add(
          strike.everything()
              ? new Excuse(strike.at(), strike.undoneAt() + GRACE, List.of(Span.EVERY_POSITION))
              : new Excuse(strike.at(), strike.at() + GRACE, ranges(strike, timeline.lineage())));
    }
    for (Outage outage : timeline.outages()) {
      Span time = outage.time();
      excuses.add(
          new Excuse(
              time.start(),
              Math.min(time.end(), timeline.drainedAt()) + GRACE,
              rangesIn(outage.felled(), time, timeline.lineage())));
    }
  }

  /**
   * Whether a wait is excused: it began or was under way while a fault held up this position, and
   * it ended no more than another {@link #GRACE} later.
   */
  boolean cover(long position, long from, long until) {
    for (Excuse excuse : excuses) {
      if (from < excuse.until()
          && until >= excuse.from()
          && until - GRACE <= excuse.until()
          && excuse.ranges().stream().anyMatch(range -> range.contains(position))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Those of the lanes that these logs had in that time. A lane that was sealed just before counts,
   * since its producers may have sends in doubt.
   */
  static List<Span> rangesIn(Set<Integer> logs, Span time, Lineage lineage) {
    Set<Long> absent = new HashSet<>();
    for (Seal seal : lineage.seals()) {
      if (seal.at() < time.start() - GRACE) {
        absent.addAll(seal.parents());
      } else if (seal.at() - GRACE > time.end()) {
        absent.addAll(seal.children());
      }
    }
    return lineage.lanes().stream()
        .filter(lane -> logs.contains(lane.log()) && !absent.contains(lane.id()))
        .map(Lane::range)
        .distinct()
        .toList();
  }

  /** Those of the victim's lanes, and of the lanes that had to wait for them as parents. */
  private static List<Span> ranges(Strike strike, Lineage lineage) {
    Set<Long> outOfReach = new HashSet<>();
    for (Seal seal : lineage.seals()) {
      if (seal.at() < strike.at() - UNSEEN) {
        outOfReach.addAll(seal.parents());
      } else if (seal.at() > strike.at() + UNSEEN) {
        outOfReach.addAll(seal.children());
      }
    }
    Set<Long> held = new HashSet<>(strike.lanes());
    lineage.lanes().stream()
        .filter(lane -> strike.logs().contains(lane.log()) && !outOfReach.contains(lane.id()))
        .forEach(lane -> held.add(lane.id()));
    for (Seal seal : lineage.seals()) {
      if (seal.at() < strike.at() + GRACE && !Collections.disjoint(seal.parents(), held)) {
        held.addAll(seal.children());
      }
    }
    return lineage.lanes().stream()
        .filter(lane -> held.contains(lane.id()))
        .map(Lane::range)
        .distinct()
        .toList();
  }
}
