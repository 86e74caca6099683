package dev.braid.broker.group;

import dev.braid.broker.lane.RangeCount;
import dev.braid.broker.lead.Term;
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
 * stands still while the others go on, so those are counted, as are parked sub-keys.
 */
final class Lag {
  private static final long STEP_NANOS = 100 * Clock.MILLISECOND;

  private final Term term;
  private final Feed feed;

  /** By a slice's grant or a parked sub-key's ID, which never coincide; in the order of turns. */
  private final LinkedHashMap<Long, RangeCount> counts = new LinkedHashMap<>();

  private long stepAt;

  private record Owed(Range range, long from, long limit) {}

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
    if (counts.isEmpty() && feed.cursor().parking().isEmpty() && !feed.failures.isAnyStuck()) {
      return;
    }
    Map<Long, Owed> owed = toCount();
    counts.keySet().retainAll(owed.keySet());
    owed.forEach(
        (id, it) ->
            counts.computeIfAbsent(id, _ -> new RangeCount(feed.reader(), feed.lane, it.range)));
    if (!counts.isEmpty()) {
      long id = counts.firstEntry().getKey();
      counts.putLast(id, counts.get(id));
      stepAt = Long.MAX_VALUE;
      counts
          .get(id)
          .step(owed.get(id).from, owed.get(id).limit, () -> stepAt = term.nanos() + STEP_NANOS);
    }
  }

  private Map<Long, Owed> toCount() {
    Map<Long, Owed> owed = new LinkedHashMap<>();
    for (Flow flow : feed.flows()) {
      if (feed.flows().size() > 1
          && (flow instanceof ReplayFlow || feed.failures.attemptsOf(flow) > 0)) {
        owed.put(flow.grant, new Owed(flow.range, flow.handled(), feed.lane.end()));
      }
    }
    for (ParkedSubKey parked : feed.cursor().parking().subKeys()) {
      long position = parked.subKey().position();
      long limit = feed.flowAt(position).handled(); // The rest count for the slice.
      if (parked.offset() < limit) {
        owed.put(parked.id(), new Owed(Range.only(position), parked.offset(), limit));
      }
    }
    return owed;
  }

  long messages() {
    List<Flow> flows = feed.flows();
    double total = flows.stream().mapToDouble(flow -> flow.share.value()).sum();
    double lag = 0;
    for (Flow flow : flows) {
      long counted = counted(flow.grant, flow.handled());
      double share = total == 0 ? 1 : flow.share.value() / total;
      lag += counted > 0 ? counted : (feed.lane.end() - nextOf(flow)) * share;
    }
    for (ParkedSubKey parked : feed.cursor().parking().subKeys()) {
      lag += counted(parked.id(), parked.offset());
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
      if (counted(parked.id(), parked.offset()) > 0) {
        oldest = Math.min(oldest, feed.lane.index().millisAt(parked.offset()));
      }
    }
    return Math.max(0, now - oldest);
  }

  private long counted(long id, long from) {
    return counts.containsKey(id) ? counts.get(id).messagesFrom(from) : 0;
  }

  /** What lies before the group's start will be skipped, and is not lag. */
  private long nextOf(Flow flow) {
    return Math.max(flow.handled(), feed.start.offset());
  }
}
