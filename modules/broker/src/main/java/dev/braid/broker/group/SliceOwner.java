package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import java.util.function.Function;

/** What a {@link SliceSender} needs of the delivery that it is a part of. */
interface SliceOwner {
  /** Whether the group has finished the lane's parents. */
  boolean isReleased();

  boolean maySend();

  boolean mayReplay();

  /** The offset up to which slices are sent. */
  long limit();

  /** Whether something happens as soon as the slices reach {@link #limit}. */
  boolean isWaitedOn();

  /** Whether the sender's next message has hung too many workers to be sent to another. */
  boolean isHeldBack(SliceSender sender);

  /** How often the sender's next message has failed. */
  int attemptsOf(SliceSender sender);

  /** Below this offset, the sender's messages must each have a call of their own. */
  long aloneBelow(SliceSender sender);

  /** How many sub-keys' queues a worker may leave unhandled when it returns a slice. */
  int mayLeave();

  void onPagesLost();

  /** Takes a slice back from its worker, and then proposes a command that includes its reslice. */
  void regrant(SliceSender sender, Function<Command.Reslice, Command> command, Runnable committed);
}
