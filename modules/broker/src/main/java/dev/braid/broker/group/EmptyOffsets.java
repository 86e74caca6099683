package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.PageRequest;
import dev.braid.broker.storage.Pages;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Optional;

/**
 * Finds how far a lane holds nothing for a slice that is sent none of it. Otherwise the group would
 * seem to be owed all of the lane since, and be stopped for its lag.
 */
final class EmptyOffsets {
  private static final long SCAN_NANOS = Clock.SECOND;

  private final LeaderContext context;
  private final GroupLane groupLane;
  private final Range range;
  private long end;
  private long scanAt;
  private long foundUptimeMillis = Long.MAX_VALUE;

  EmptyOffsets(LeaderContext context, GroupLane groupLane, Range range, long from) {
    this.context = context;
    this.groupLane = groupLane;
    this.range = range;
    this.end = from;
  }

  long end() {
    return end;
  }

  /** When a message was found at {@link #end}; or {@link Long#MAX_VALUE}. */
  long foundUptimeMillis() {
    return foundUptimeMillis;
  }

  boolean endAtAMessage() {
    return foundUptimeMillis != Long.MAX_VALUE;
  }

  /** Begins a read, if one is due and the group has a limit. */
  void scan() {
    long to = groupLane.lane.end();
    if (context.nanos() >= scanAt && end < to && !endAtAMessage() && hasLagLimit()) {
      scanAt = Long.MAX_VALUE;
      groupLane.reader.read(
          groupLane.lane,
          PageRequest.onePage(groupLane.lane.id(), range, end, to, groupLane.sinceMillis),
          pages -> onScanned(pages.found().map(Pages::first), to));
    }
  }

  private boolean hasLagLimit() {
    return context
        .lanes()
        .catalog()
        .group(groupLane.group.id())
        .filter(it -> it.hold().isLimited())
        .isPresent();
  }

  private void onScanned(Optional<Page> found, long to) {
    scanAt = context.nanos() + SCAN_NANOS;
    if (found.isEmpty() || context.isOver()) {
      return;
    }
    List<DeadLetterRecord.Item> live = DeadLetterRecord.itemsOf(found.get());
    if (live.isEmpty()) {
      end = found.get().to();
      scanAt = end < to ? context.nanos() : scanAt;
    } else {
      end = live.getFirst().offset();
      foundUptimeMillis = context.clock().uptimeMillis();
    }
  }
}
