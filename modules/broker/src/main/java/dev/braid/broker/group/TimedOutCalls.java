package dev.braid.broker.group;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One delivery's calls that have timed out. A batch does not say which of its messages hung. */
final class TimedOutCalls {
  private record Call(long worker, long at, Abandoned messages) {}

  private final GroupLane groupLane;
  private final Slices slices;
  private final List<Call> calls = new ArrayList<>();

  TimedOutCalls(GroupLane groupLane, Slices slices) {
    this.groupLane = groupLane;
    this.slices = slices;
  }

  void add(SliceSender sender, long below, long now) {
    calls.removeIf(it -> givesWayTo(it, sender) || it.messages.isPassedBy(slices.places()));
    calls.add(new Call(sender.worker, now, Abandoned.at(sender.place(), below)));
  }

  private boolean givesWayTo(Call earlier, SliceSender sender) {
    return earlier.messages.range().equals(sender.range)
        && (earlier.worker == sender.worker
            || groupLane.members().hasReplaced(earlier.worker, earlier.at));
  }

  private Stream<Call> aheadOf(SliceSender sender) {
    return calls.stream().filter(it -> it.messages.isAheadOf(sender.place()));
  }

  /** Below this offset, the sender's messages must each have a call of their own. */
  long aloneBelow(SliceSender sender) {
    return aheadOf(sender).mapToLong(it -> it.messages.below()).max().orElse(0);
  }

  /** Those that have hung in a call which may have held the sender's next message, and when. */
  Map<Long, Long> workersAheadOf(SliceSender sender) {
    Map<Long, Long> workers = new LinkedHashMap<>();
    aheadOf(sender).forEach(it -> workers.put(it.worker, it.at));
    return workers;
  }
}
