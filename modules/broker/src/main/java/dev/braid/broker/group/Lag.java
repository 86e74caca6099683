package dev.braid.broker.group;

import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.LaneIndex;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.Arrears;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.RangeCount;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one delivery's group is owed: its slices' messages, its parked sub-keys' messages that are
 * not yet dead letters, and the dead letters that have been released.
 *
 * <p>A slice's part is estimated from its share of recent pages. That says nothing of a slice that
 * the others have left behind, so those are counted, as are parked sub-keys. Until its count is
 * whole, such a slice is sampled from the index.
 */
final class Lag {
  private static final long STEP_NANOS = 100 * Clock.MILLISECOND;

  private static final long BEHIND_MILLIS = 3_000;

  /** The part of the lag that may rest on the shares of slices that stand at different offsets. */
  private static final double TOLERANCE = 0.1;

  private final LeaderContext context;
  private final GroupLane groupLane;
  private final Slices slices;
  private final Failures failures;
  private final BacklogReader backlog;

  /** In the order of their turns. A slice's outlasts its grant, which changes as it is retried. */
  private final LinkedHashMap<Subject, RangeCount> counts = new LinkedHashMap<>();

  private long stepAt;

  /** The range of a slice, with a parked ID of 0; or a parked sub-key. */
  private record Subject(Range range, long parked) {
    static Subject of(SliceSender sender) {
      return new Subject(sender.range, 0);
    }

    static Subject of(ParkedSubKey parked) {
      return new Subject(Range.only(parked.subKey().position()), parked.id());
    }
  }

  private record Owed(long from, long limit) {}

  Lag(
      LeaderContext context,
      GroupLane groupLane,
      Slices slices,
      Failures failures,
      BacklogReader backlog) {
    this.context = context;
    this.groupLane = groupLane;
    this.slices = slices;
    this.failures = failures;
    this.backlog = backlog;
  }

  /** Takes one step of one count. */
  void tick() {
    if (context.nanos() < stepAt) {
      return;
    }
    stepAt = context.nanos() + STEP_NANOS;
    if (counts.isEmpty()
        && groupLane.cursor().parking().isEmpty()
        && slices.senders().size() == 1) {
      return;
    }
    Map<Subject, Owed> owed = toCount();
    counts.keySet().retainAll(owed.keySet());
    owed.keySet()
        .forEach(
            id ->
                counts.computeIfAbsent(
                    id, _ -> new RangeCount(groupLane.reader, groupLane.lane, id.range)));
    if (!counts.isEmpty()) {
      Subject id = counts.firstEntry().getKey();
      counts.putLast(id, counts.get(id));
      stepAt = Long.MAX_VALUE;
      counts
          .get(id)
          .step(owed.get(id).from, owed.get(id).limit, () -> stepAt = context.nanos() + STEP_NANOS);
    }
  }

  private Map<Subject, Owed> toCount() {
    Map<Subject, Owed> owed = new LinkedHashMap<>();
    long foremost = foremost();
    for (SliceSender sender : slices.senders()) {
      if (slices.senders().size() > 1
          && (sender instanceof ReplaySender
              || sender instanceof HeldSender
              || failures.attemptsOf(sender) > 0
              || isLeftBehind(sender, foremost))) {
        owed.put(Subject.of(sender), new Owed(nextOf(sender), groupLane.lane.end()));
      }
    }
    long furthest = slices.senders().stream().mapToLong(SliceSender::handled).max().orElseThrow();
    for (ParkedSubKey parked : groupLane.cursor().parking().subKeys()) {
      // The rest count for the slice. A position takes a hash, and most have nothing to count.
      long limit =
          parked.offset() < furthest ? slices.senderAt(parked.subKey().position()).handled() : 0;
      if (parked.offset() < limit) {
        owed.put(Subject.of(parked), new Owed(parked.offset(), limit));
      }
    }
    return owed;
  }

  private long foremost() {
    return slices.senders().stream().mapToLong(this::nextOf).max().orElseThrow();
  }

  /** All that lies beyond the foremost slice is owed, so shares can be wrong only before it. */
  private boolean isLeftBehind(SliceSender sender, long foremost) {
    long next = nextOf(sender);
    return foremost - next > TOLERANCE * (groupLane.lane.end() - next) && isBehind(sender);
  }

  /** By the age of its oldest message, which rests on no estimate. */
  boolean isBehind(SliceSender sender) {
    LaneIndex index = groupLane.lane.index();
    // A group that retention has overtaken may stand before the lane's start.
    long next = Math.max(nextOf(sender), index.start());
    return next < index.end() && context.logMillis() - index.millisAt(next) > BEHIND_MILLIS;
  }

  /** Exact, where {@link #messages} is an estimate. */
  boolean isAnySliceOwed() {
    return slices.senders().stream().anyMatch(it -> nextOf(it) < groupLane.lane.end());
  }

  long messages() {
    List<SliceSender> senders = slices.senders();
    double total = senders.stream().mapToDouble(sender -> sender.share.value()).sum();
    long foremost = foremost();
    double lag = 0;
    for (SliceSender sender : senders) {
      long counted = counted(Subject.of(sender), sender.handled());
      double share = total == 0 ? 1 : sender.share.value() / total;
      boolean whole =
          counted > 0 && counts.get(Subject.of(sender)).hasEndedAPassOver(sender.handled());
      lag += whole ? counted : Math.max((double) counted, estimate(sender, share, foremost));
    }
    for (ParkedSubKey parked : groupLane.cursor().parking().subKeys()) {
      lag += counts.isEmpty() ? 0 : counted(Subject.of(parked), parked.offset());
      lag += parked.state() == ParkedSubKey.State.PARKED ? 0 : parked.letters() - parked.replayed();
    }
    return Math.round(lag);
  }

  /** Shares add up to the lane only for slices that keep pace with each other. */
  private double estimate(SliceSender sender, double share, long foremost) {
    LaneIndex index = groupLane.lane.index();
    long next = nextOf(sender);
    if (!isLeftBehind(sender, foremost)) {
      return (groupLane.lane.end() - next) * share;
    }
    long inMemory = Math.max(next, index.recentStart());
    return (inMemory - next) * share + index.sample(sender.range, inMemory);
  }

  /** By what is committed. A held slice counts only once a message has been found in it. */
  Arrears arrears(Arrears.Cause cause) {
    Cursor cursor = groupLane.cursor();
    long offset =
        cursor.slices().stream()
            .filter(it -> !cursor.isHeld(it.range()))
            .mapToLong(Slice::offset)
            .min()
            .orElse(groupLane.lane.end());
    long heldAt = Long.MAX_VALUE;
    for (SliceSender sender : slices.senders()) {
      if (sender instanceof HeldSender held && held.empty.endAtAMessage()) {
        offset = Math.min(offset, held.empty.end());
        heldAt = Math.min(heldAt, held.empty.foundUptimeMillis());
      }
    }
    return new Arrears(offset, heldAt, cause);
  }

  /** How long the oldest has been owed. A dead letter is owed from its release. */
  long millis() {
    long now = context.clock().uptimeMillis();
    return groupLane.cursor().parking().subKeys().stream()
        .filter(it -> it.state() != ParkedSubKey.State.PARKED && it.replayed() < it.letters())
        .filter(it -> it.releasedMillis() > 0)
        .mapToLong(it -> now - it.releasedMillis())
        .reduce(millisInLane(), Math::max);
  }

  private long millisInLane() {
    long now = context.logMillis();
    long offset = slices.senders().stream().mapToLong(this::nextOf).min().orElseThrow();
    long oldest = offset < groupLane.lane.end() ? backlog.millisAt(offset) : now;
    for (ParkedSubKey parked : groupLane.cursor().parking().subKeys()) {
      if (!counts.isEmpty() && counted(Subject.of(parked), parked.offset()) > 0) {
        oldest = Math.min(oldest, groupLane.lane.index().millisAt(parked.offset()));
      }
    }
    // The times of two eras cannot be subtracted, so that age is a lower bound.
    return Era.of(oldest) < Era.of(context.lanes().clock().timeMillis())
        ? context.clock().uptimeMillis() - context.lanes().times().eraUptimeMillis()
        : Math.max(0, Era.timeOfDay(now) - Era.timeOfDay(oldest));
  }

  private long counted(Subject id, long from) {
    return counts.containsKey(id) ? counts.get(id).messagesFrom(from) : 0;
  }

  /** What lies before the group's start will be skipped, and is not lag. */
  private long nextOf(SliceSender sender) {
    return Math.max(sender.handled(), groupLane.start.offset());
  }
}
