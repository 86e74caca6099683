package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Gives one log's {@linkplain BacklogReader backlog readers} their turns, so that backlogs take
 * only what live traffic leaves: a moment of the leader's loop now and then, and a {@link
 * ReadWindow}.
 */
final class BacklogThrottle {
  interface Reader {
    /** If so, it waits for no backlog. */
    boolean isNearlyLive();

    /** Takes one step, if any can be taken. */
    boolean advance();
  }

  /** With no read for this long, the backlog has ended; its workers have not merely stalled. */
  private static final long AT_REST_NANOS = Clock.SECOND;

  /** A read whose end goes unheard, as when its group is deleted, gives up its place. */
  private static final long LOST_NANOS = Clock.SECOND;

  /** Between rounds of turns. Planning for forty slices at every report would fill the loop. */
  private static final long REST_NANOS = 2 * Clock.MILLISECOND;

  /** A read of less counts for its part of this, so that many short backlogs share one turn. */
  private static final double WHOLE_READ_BYTES = 16 << 10;

  /** Even the shortest costs a seek. */
  private static final int PARTS_OF_A_READ = 32;

  private record Read(long begunAt, int parts) {}

  private final LeaderContext context;
  private final SequencedSet<Reader> waiting = new LinkedHashSet<>();

  /** Those under way, by ID. */
  private final Map<Long, Read> reads = new HashMap<>();

  private final ReadWindow window;
  private int partsUnderWay;
  private long readAt;
  private boolean roundDue;

  BacklogThrottle(LeaderContext context) {
    this.context = context;
    this.window = new ReadWindow(context.node().loop());
  }

  /** Costs next to nothing, so every worker's every report may ask. */
  void askForTurn(Reader backlog) {
    waiting.add(backlog);
    if (!roundDue) {
      roundDue = true;
      context.schedule(REST_NANOS, this::giveTurns);
    }
  }

  private void giveTurns() {
    reads.values().removeIf(read -> context.nanos() - read.begunAt > LOST_NANOS);
    partsUnderWay = reads.values().stream().mapToInt(Read::parts).sum();
    for (var round = new ArrayDeque<>(waiting); !round.isEmpty(); ) {
      Reader backlog = round.poll();
      if (partsUnderWay < PARTS_OF_A_READ * window.size() || backlog.isNearlyLive()) {
        waiting.remove(backlog);
        if (backlog.advance()) {
          waiting.add(backlog);
          round.add(backlog);
        }
      }
    }
    roundDue = false;
  }

  /** The bytes are the most that it can return: a mean would hide a few large messages. */
  void onReadBegun(long id, long bytes) {
    int parts = Math.clamp((long) (PARTS_OF_A_READ * bytes / WHOLE_READ_BYTES), 1, PARTS_OF_A_READ);
    partsUnderWay += parts;
    readAt = isAtRest() ? context.nanos() : readAt;
    reads.put(id, new Read(context.nanos(), parts));
  }

  void onReadEnded(long id) {
    Read read = reads.remove(id);
    partsUnderWay -= read == null ? 0 : read.parts;
    long pauseNanos = read == null ? 0 : window.pauseAfter(context.nanos() - read.begunAt);
    if (pauseNanos > 0) {
      context.schedule(pauseNanos, this::wakeWaiting);
    }
    window.onReadingFor(context.nanos() - readAt);
    readAt = context.nanos();
    wakeWaiting();
  }

  void onQueueing(int millis) {
    if (isAtRest()) {
      window.onQueueingAtRest(millis);
    } else if (window.onQueueing(millis)) {
      context.mark("group.yielded");
    }
  }

  void onCommit(long nanos) {
    if (isAtRest()) {
      window.onCommitAtRest(nanos);
    } else if (window.onCommit(nanos)) {
      context.mark("group.yielded");
    }
    if (reads.isEmpty()) {
      wakeWaiting();
    }
  }

  private void wakeWaiting() {
    if (!waiting.isEmpty()) {
      askForTurn(waiting.getFirst());
    }
  }

  private boolean isAtRest() {
    return reads.isEmpty() && context.nanos() - readAt > AT_REST_NANOS;
  }
}
