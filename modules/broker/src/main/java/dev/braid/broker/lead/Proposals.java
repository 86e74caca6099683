package dev.braid.broker.lead;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.lane.AppendResult;
import dev.braid.broker.lane.Batch;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lanes;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Batches appends and commands into entries (group commit), so that one round trip and one fsync
 * serve many producers. Entries are paced, since CPU cost depends far more on fsyncs and wake-ups
 * than on messages.
 */
public final class Proposals implements Lanes.Outcomes {
  private static final int ENTRY_BYTES = 1 << 20;

  /** The limit of the queue: see {@link #hasRoomFor}. */
  private static final long QUEUE_BYTES = 24 << 20;

  /**
   * After an entry with fewer items than this, the next may follow sooner, for the sake of a caller
   * that awaits each answer.
   */
  private static final int BUSY_ITEMS = 4;

  /** An append on its way through the log. */
  public interface Pending {
    Request.Append append();

    String principal();

    /** The size that the append is charged in the queue. */
    int bytes();

    boolean isOfHeaviestKey();

    void onVerdict(AppendResult verdict);

    /** Called if the term ends before the append is applied. */
    void onLost(boolean mayBeWritten);
  }

  private record PendingCommand(Command command, LongConsumer done) {}

  private final NodeContext node;
  private final Replica replica;
  private final LeaderClock clock;

  /** Each is a {@link Pending} or a {@link PendingCommand}. Its appends fit in one entry. */
  private final ArrayDeque<Object> queued = new ArrayDeque<>();

  /** While the appends exceed one entry, all of them are here instead. Commands overtake them. */
  private final FairQueue backlog = new FairQueue(ENTRY_BYTES);

  private final ArrayDeque<Object> proposed = new ArrayDeque<>();
  private long queuedBytes;
  private boolean wanted;
  private boolean urgent;
  private long wakeAt = Long.MAX_VALUE;
  private long proposedAt;
  private long paceNanos;
  private long confirmedAt;
  private boolean closed;

  public Proposals(NodeContext node, Replica replica, LeaderClock clock) {
    this.node = node;
    this.replica = replica;
    this.clock = clock;
  }

  /**
   * Dynamic thresholds (Choudhury and Hahne): the more that a principal or a lane has queued, the
   * more room it must leave free. So the longest queue is refused first, and quiet ones last.
   * Alone, a principal gets half of the limit, a lane a third, and its heaviest key a quarter.
   */
  public boolean hasRoomFor(Pending pending) {
    if (backlog.isEmpty()) {
      return true;
    }
    long laneBytes = backlog.bytesOf(pending.principal(), pending.append().lane());
    long free = QUEUE_BYTES - queuedBytes - backlog.bytesOf(pending.principal()) - laneBytes;
    return free > laneBytes || (free > 0 && !pending.isOfHeaviestKey());
  }

  /** Only the appends of one principal to one lane are sure to stay in order. */
  public void add(Pending pending) {
    queuedBytes += pending.bytes();
    if (backlog.isEmpty() && queuedBytes <= ENTRY_BYTES) {
      queued.add(pending);
    } else {
      if (backlog.isEmpty()) {
        moveAppendsToBacklog();
      }
      backlog.add(pending);
    }
    want();
  }

  private void moveAppendsToBacklog() {
    for (int left = queued.size(); left > 0; left--) {
      Object item = queued.remove();
      if (item instanceof Pending pending) {
        backlog.add(pending);
      } else {
        queued.add(item);
      }
    }
  }

  /** Adds a command that can wait for the next paced entry. */
  public void add(Command command) {
    queued.add(new PendingCommand(command, result -> {}));
    want();
  }

  /**
   * Adds a command that something is waiting for. It calls back with the result, unless the term
   * ends first.
   */
  public void proposeNow(Command command, LongConsumer done) {
    queued.add(new PendingCommand(command, done));
    urgent = true;
    want();
  }

  /** Asks for an entry, even an empty one. */
  public void want() {
    wanted = true;
    long dueAt = dueAt();
    if (dueAt < wakeAt && !closed) {
      wakeAt = dueAt;
      Runnable wake =
          () -> {
            wakeAt = wakeAt == dueAt ? Long.MAX_VALUE : wakeAt;
            flush();
          };
      // Never at once: the caller may be in the middle of applying an entry.
      if (dueAt > node.nanos()) {
        node.loop().schedule(dueAt - node.nanos(), wake);
      } else {
        node.loop().execute(wake);
      }
    }
  }

  private long dueAt() {
    return urgent || queuedBytes >= ENTRY_BYTES ? 0 : proposedAt + paceNanos;
  }

  /** Proposes an entry, if one is wanted, due and possible. */
  public void flush() {
    if (closed || !wanted || !replica.canPropose()) {
      return;
    } else if (node.nanos() < dueAt()) {
      want();
      return;
    }
    check(proposed.isEmpty(), "one entry is in flight at a time");
    Batch batch = new Batch(clock.now());
    while (isAnyQueued() && batch.size() < ENTRY_BYTES) {
      proposed.add(queued.isEmpty() ? backlog.remove() : queued.remove());
      if (proposed.getLast() instanceof Pending pending) {
        batch.add(pending.append());
        queuedBytes -= pending.bytes();
      } else {
        batch.add(((PendingCommand) proposed.getLast()).command());
      }
    }
    wanted = isAnyQueued();
    check(wanted || queuedBytes == 0, "an empty queue holds no bytes");
    urgent = wanted;
    proposedAt = node.nanos();
    paceNanos =
        node.tuning().commitPaceNanos() * Math.clamp(proposed.size(), 1, BUSY_ITEMS) / BUSY_ITEMS;
    replica.propose(batch.finish());
  }

  private boolean isAnyQueued() {
    return !queued.isEmpty() || !backlog.isEmpty();
  }

  /** The entry in flight is about to be applied. */
  public void onCommitted() {
    confirmedAt = proposedAt;
  }

  @Override
  public void onAppend(AppendResult verdict) {
    ((Pending) proposed.remove()).onVerdict(verdict);
  }

  @Override
  public void onCommand(long result) {
    ((PendingCommand) proposed.remove()).done().accept(result);
  }

  /** A majority acknowledged this leader at some moment after this time. */
  public long confirmedAt() {
    return confirmedAt;
  }

  /** The size of the appends that are not yet in an entry. */
  public long queuedBytes() {
    return queuedBytes;
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
    while (!backlog.isEmpty()) {
      queued.add(backlog.remove());
    }
    failAll(proposed, true);
    failAll(queued, false);
  }

  private static void failAll(ArrayDeque<Object> items, boolean mayBeWritten) {
    for (Object item : items) {
      if (item instanceof Pending pending) {
        pending.onLost(mayBeWritten);
      }
    }
    items.clear();
  }
}
