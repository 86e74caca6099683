package dev.braid.broker.group;

import dev.braid.broker.lane.RangeCount;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one feed's group is owed: its slices' messages, its parked sub-keys' messages that are not
 * yet dead letters, and the dead letters that have been released.
 *
 * <p>A slice's part is estimated from its share of recent pages. That says nothing of a slice that
 * is left behind while the others go on, so those are counted, as are parked sub-keys.
 */
final class Lag {
  private static final long STEP_NANOS = 100 * Clock.MILLISECOND;

  /** A slice this far behind, beside one that is not, has been left behind. */
  private static final long BEHIND_MILLIS = 3_000;

  private final Term term;
  private final Feed feed;

  /** In the order of their turns. A slice's outlasts its grant, which changes as it is retried. */
  private final LinkedHashMap<Subject, RangeCount> counts = new LinkedHashMap<>();

  private long stepAt;

  /** The range of a slice, with a parked ID of 0; or a parked sub-key. */
  private record Subject(Range range, long parked) {
    static Subject of(Flow flow) {
      return new Subject(flow.range, 0);
    }

    static Subject of(ParkedSubKey parked) {
      return new Subject(Range.only(parked.subKey().position()), parked.id());
    }
  }

  private record Owed(long from, long limit) {}

  Lag(Term term, Feed feed) {
    this.term = term;
    this.feed = feed;
  }

  /** Takes one step of one count. */
  void tick() {
    if (term.nanos() < stepAt) {
      return;
    }
    stepAt = term.nanos() + STEP_NANOS;
    if (counts.isEmpty() && feed.cursor().parking().isEmpty() && feed.flows().size() == 1) {
      return;
    }
    Map<Subject, Owed> owed = toCount();
    counts.keySet().retainAll(owed.keySet());
    owed.keySet()
        .forEach(
            id ->
                counts.computeIfAbsent(
                    id, _ -> new RangeCount(feed.reader(), feed.lane, id.range)));
    if (!counts.isEmpty()) {
      Subject id = counts.firstEntry().getKey();
      counts.putLast(id, counts.get(id));
      stepAt = Long.MAX_VALUE;
      counts
          .get(id)
          .step(owed.get(id).from, owed.get(id).limit, () -> stepAt = term.nanos() + STEP_NANOS);
    }
  }

  private Map<Subject, Owed> toCount() {
    Map<Subject, Owed> owed = new LinkedHashMap<>();
    boolean anyIsLive = feed.flows().stream().anyMatch(flow -> !isBehind(flow));
    for (Flow flow : feed.flows()) {
      if (feed.flows().size() > 1
          && (flow instanceof ReplayFlow
              || feed.failures.attemptsOf(flow) > 0
              || (anyIsLive && isBehind(flow)))) {
        owed.put(Subject.of(flow), new Owed(nextOf(flow), feed.lane.end()));
      }
    }
    long furthest = feed.flows().stream().mapToLong(Flow::handled).max().orElseThrow();
    for (ParkedSubKey parked : feed.cursor().parking().subKeys()) {
      // The rest count for the slice. A position takes a hash, and most have nothing to count.
      long limit =
          parked.offset() < furthest ? feed.flowAt(parked.subKey().position()).handled() : 0;
      if (parked.offset() < limit) {
        owed.put(Subject.of(parked), new Owed(parked.offset(), limit));
      }
    }
    return owed;
  }

  private boolean isBehind(Flow flow) {
    long next = nextOf(flow);
    return next < feed.lane.end()
        && term.logMillis() - feed.lane.index().millisAt(next) > BEHIND_MILLIS;
  }

  long messages() {
    List<Flow> flows = feed.flows();
    double total = flows.stream().mapToDouble(flow -> flow.share.value()).sum();
    double lag = 0;
    for (Flow flow : flows) {
      long counted = counted(Subject.of(flow), flow.handled());
      double share = total == 0 ? 1 : flow.share.value() / total;
      boolean whole = counted > 0 && counts.get(Subject.of(flow)).hasEndedAPassOver(flow.handled());
      lag += whole ? counted : Math.max((double) counted, (feed.lane.end() - nextOf(flow)) * share);
    }
    for (ParkedSubKey parked : feed.cursor().parking().subKeys()) {
      lag += counts.isEmpty() ? 0 : counted(Subject.of(parked), parked.offset());
      lag += parked.state() == ParkedSubKey.State.PARKED ? 0 : parked.letters() - parked.replayed();
    }
    return Math.round(lag);
  }

  /** The age of the oldest of those that are in the lane. */
  long millis() {
    long now = term.logMillis();
    long offset = feed.flows().stream().mapToLong(this::nextOf).min().orElseThrow();
    long oldest = offset < feed.lane.end() ? feed.backlog.millisAt(offset) : now;
    for (ParkedSubKey parked : feed.cursor().parking().subKeys()) {
      if (!counts.isEmpty() && counted(Subject.of(parked), parked.offset()) > 0) {
        oldest = Math.min(oldest, feed.lane.index().millisAt(parked.offset()));
      }
    }
    // The times of two eras cannot be subtracted, so that age is a lower bound.
    return Era.of(oldest) < Era.of(term.lanes().clock().timeMillis())
        ? term.clock().uptimeMillis() - term.lanes().times().eraUptimeMillis()
        : Math.max(0, Era.timeOfDay(now) - Era.timeOfDay(oldest));
  }

  private long counted(Subject id, long from) {
    return counts.containsKey(id) ? counts.get(id).messagesFrom(from) : 0;
  }

  /** What lies before the group's start will be skipped, and is not lag. */
  private long nextOf(Flow flow) {
    return Math.max(flow.handled(), feed.start.offset());
  }
}
