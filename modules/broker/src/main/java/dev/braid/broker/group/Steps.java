package dev.braid.broker.group;

import dev.braid.broker.group.DeadLetterRecord.Item;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Optional;

/**
 * Cuts the pages of one grant into steps, to find a message that kills its worker. The next step is
 * sent when the last has been handled, so the leader knows what a worker had when it was lost.
 *
 * <p>Steps begin with one message, and grow while the worker lives, since most slices of a lost
 * worker are sound. After a loss in a larger step, the next grant begins again within that step.
 */
final class Steps {
  /** A step is this part of what has been handled. So 10,000 messages take some 230 steps. */
  private static final int GROWTH = 32;

  /** A suspect waits for part of this, so that it is not always beside another slice's. */
  private static final long MOST_WAIT_NANOS = 2 * Clock.SECOND;

  /** A worker reports every 250 ms. One that has died already must not count against a suspect. */
  private static final long HEARD_NANOS = 300 * Clock.MILLISECOND;

  private final LeaderContext context;
  private final LostWorkers lostWorkers;
  private final StepReader reader;
  private List<Item> items = List.of();
  private Page step;
  private int handled;
  private long dueAt;
  private boolean isSuspect;
  private boolean isSent;

  /** It calls back when a read of the lane has ended. */
  Steps(LeaderContext context, GroupLane groupLane, Runnable onRead) {
    this.context = context;
    this.lostWorkers = groupLane.lostWorkers;
    this.reader = new StepReader(context, groupLane, onRead);
  }

  /** The step of the lane that the slice is at; or empty, if that is sent or must wait. */
  Optional<Page> nextBelow(long limit, long sent, Place slice, Member worker) {
    return reader
        .pageAt(slice, limit)
        .flatMap(page -> next(page, slice, worker))
        .filter(it -> sent < it.to());
  }

  /** The same, of a page that has the slice's next offset. */
  Optional<Page> next(Page page, Place slice, Member worker) {
    long from = slice.offset();
    if (step == null || from >= step.to()) {
      handled += items.size();
      cut(page, from);
      isSent = false;
      isSuspect = items.size() == 1 && lostWorkers.blameOf(slice, items.getFirst().position()) > 0;
      dueAt =
          isSuspect
              ? context.nanos() + context.node().host().random().nextLong(MOST_WAIT_NANOS)
              : 0;
    }
    isSent |= !isSuspect || (context.nanos() >= dueAt && worker.silentNanos() < HEARD_NANOS);
    return isSent ? Optional.of(step) : Optional.empty();
  }

  /**
   * A step with messages begins at the first, so a slice that stops there has that one's offset.
   */
  private void cut(Page page, long from) {
    List<Item> rest =
        DeadLetterRecord.itemsOf(page).stream().filter(it -> it.offset() >= from).toList();
    boolean isAtOne = !rest.isEmpty() && rest.getFirst().offset() == from;
    int count = isAtOne ? Math.clamp(handled / GROWTH, 1, rest.size()) : 0;
    items = rest.subList(0, count);
    long to = count < rest.size() ? rest.get(count).offset() : page.to();
    step = DeadLetterRecord.pageBetween(page.lane(), from, to, items);
  }

  /** Whether this is the step under way. The next waits for its worker's report. */
  boolean isAt(Page page) {
    return step != null && step.from() == page.from() && step.to() == page.to();
  }

  /** The one message that its worker has been sent and has not handled, if there is just one. */
  Optional<Item> aloneAt(long offset) {
    return isSent && items.size() == 1 && items.getFirst().offset() == offset
        ? Optional.of(items.getFirst())
        : Optional.empty();
  }
}
