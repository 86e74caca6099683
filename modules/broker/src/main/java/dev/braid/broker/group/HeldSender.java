package dev.braid.broker.group;

import dev.braid.broker.lane.Hold;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.LeaderContext;

/**
 * The sender of a slice in a {@link Hold}. It has no worker, and is replaced when the hold ends.
 */
final class HeldSender extends SliceSender {
  /** The slice itself stays where it is, since it may inherit parked sub-keys there. */
  final EmptyOffsets empty;

  HeldSender(LeaderContext context, GroupLane groupLane, SliceOwner delivery, Slice slice) {
    super(context, groupLane, delivery, slice, 0, false);
    this.empty = new EmptyOffsets(context, groupLane, range, handled);
  }

  @Override
  long workNanos() {
    return 0;
  }

  @Override
  void pump() {
    empty.scan();
  }
}
