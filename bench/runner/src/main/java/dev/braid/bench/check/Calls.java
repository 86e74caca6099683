package dev.braid.bench.check;

import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.history.Timeline.Strike;
import dev.braid.bench.workload.Fault.Action;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 2, judged on every handler call of one sub-key in one group, redeliveries included.
 * Sightings come in order of time.
 */
final class Calls {
  /** Where a message is stored. A second copy is another violation, and not a replay. */
  private record Place(long lane, long offset) {
    static Place of(Sighting seen) {
      return new Place(seen.lane(), seen.offset());
    }
  }

  private final Timeline timeline;
  private final Tally tally;
  private final Wording words;
  private final List<Strike> onWorkers;

  Calls(Timeline timeline, Tally tally) {
    this.timeline = timeline;
    this.tally = tally;
    this.words = new Wording(timeline);
    this.onWorkers = timeline.strikes().stream().filter(it -> it.worker() != null).toList();
  }

  /** A call begins only when the one before it has ended, unless either's worker had failed. */
  void checkOverlaps(List<Sighting> sightings) {
    Sighting endsLast = null;
    for (Sighting seen : sightings) {
      if (hasFailedWorker(seen)) {
        continue;
      }
      Sighting running = endsLast;
      if (running != null && overlaps(running, seen)) {
        tally.violated(
            Violation.HANDLED_AT_ONCE,
            () -> words.of(seen) + " began during the call for " + words.of(running));
      }
      endsLast = running == null || seen.until() > running.until() ? seen : running;
    }
  }

  private boolean overlaps(Sighting earlier, Sighting later) {
    long doubt = earlier.worker() == later.worker() ? 0 : 2 * timeline.clockError();
    return !earlier.isInSameCallAs(later) && later.at() + doubt < earlier.until();
  }

  private boolean hasFailedWorker(Sighting call) {
    for (Strike strike : onWorkers) {
      if (strike.worker().action() != Action.SLOW_CALL && hits(strike, call)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hits(Strike strike, Sighting call) {
    return strike.worker().number() == call.worker()
        && call.until() >= strike.at()
        && call.at() <= strike.undoneAt();
  }

  /** The calls that a {@code slow-call} fault held up. */
  List<Sighting> slowed(List<Sighting> sightings) {
    List<Sighting> slowed = new ArrayList<>();
    for (Strike strike : onWorkers) {
      if (strike.worker().action() == Action.SLOW_CALL) {
        long lasting = strike.undoneAt() - strike.at();
        sightings.stream()
            .filter(call -> hits(strike, call) && call.until() - call.at() >= lasting)
            .forEach(slowed::add);
      }
    }
    return slowed;
  }

  /** A replay may begin anywhere, but skips nothing, and goes on to the sub-key's last message. */
  void checkReplays(List<Sighting> sightings) {
    Map<Place, Integer> ranks = new HashMap<>();
    sightings.forEach(seen -> ranks.putIfAbsent(Place.of(seen), ranks.size()));
    if (ranks.size() == sightings.size()) {
      return;
    }
    for (int i = 1; i < sightings.size(); i++) {
      Sighting before = sightings.get(i - 1);
      Sighting seen = sightings.get(i);
      if (!timeline.isSurelyBefore(before, seen)) {
        return;
      } else if (ranks.get(Place.of(seen)) > ranks.get(Place.of(before)) + 1) {
        tally.violated(
            Violation.REORDERED,
            () -> "a replay skipped from " + words.of(before) + " to " + words.of(seen));
        return;
      }
    }
    if (ranks.get(Place.of(sightings.getLast())) != ranks.size() - 1) {
      tally.violated(
          Violation.REORDERED,
          () ->
              words.of(sightings.getLast()) + " was replayed after later messages, which were not");
    }
  }
}
