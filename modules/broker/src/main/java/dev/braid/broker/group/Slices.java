package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.function.Function;

/** The slices of one {@link GroupLane}, and the ways to change them. */
interface Slices {
  /** Beyond this many slices of one position, a stuck message holds up the slice that it is in. */
  int MAX_ISOLATED = 32;

  /** A lane that has this many slices is cut no further for its load or its backlog. */
  int MAX_SLICES = 256;

  /** In the order of their ranges. */
  List<SliceSender> senders();

  default List<Place> places() {
    return senders().stream().map(SliceSender::place).toList();
  }

  SliceSender senderAt(long position);

  /**
   * How many slices have a single position. Those that are done count only in a lane that has
   * {@link #MAX_SLICES}, until they have joined their neighbours.
   */
  long isolatedSlices();

  /** How many queues of one slice may be given slices of their own. Each adds up to two. */
  default int roomForQueues() {
    return isolatedSlices() >= Remainder.MOST_LEFT
        ? 0
        : Math.min(Remainder.MOST_LEFT, MAX_SLICES / (2 * Math.max(1, senders().size())));
  }

  /**
   * Whether the group is done, by committed progress, with this range of the lane and with all its
   * ancestors.
   */
  boolean hasFinished(Range range);

  /** A worker of 0 is chosen when the time comes. */
  void move(SliceSender sender, long worker);

  /**
   * Gives a range a slice of its own, for this worker. The rest stays with the sender's worker,
   * unless that has returned it.
   */
  void isolate(SliceSender sender, Range isolated, long worker);

  /** Gives up replacing a slice, if its worker still has it. */
  void keep(SliceSender sender);

  /** See {@link SliceOwner#regrant}. */
  void regrant(SliceSender sender, Function<Command.Reslice, Command> command, Runnable committed);
}
