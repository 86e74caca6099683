package dev.braid.broker.group;

import dev.braid.broker.lead.Term;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Gives one log's {@linkplain BacklogReader backlog readers} their turns, so that backlogs take
 * only what live traffic leaves: a moment of the leader's loop now and then, and a window of reads.
 * The window starts at one, grows while reads go on, and halves when a commit is slower than before
 * they began.
 */
final class BacklogThrottle {
  /** Two for each replica, so that none waits to be asked. */
  private static final int MOST_READS = 6;

  /** It grows by one in this time, which lets the reading code be compiled before it is busy. */
  private static final double GROWTH_NANOS = 300 * Clock.MILLISECOND;

  /** A commit has slowed if it takes this much more than twice the usual time. */
  private static final long SLOWER_NANOS = 10 * Clock.MILLISECOND;

  /** The usual time of a commit follows about this many of them. */
  private static final int USUAL_COMMITS = 16;

  /** With no read for this long, a commit's time is not a backlog's doing. */
  private static final long AT_REST_NANOS = 200 * Clock.MILLISECOND;

  /** A read whose end goes unheard, as when its group is deleted, gives up its place. */
  private static final long LOST_NANOS = Clock.SECOND;

  /** Between rounds of turns. Planning for forty slices at every report would fill the loop. */
  private static final long REST_NANOS = 2 * Clock.MILLISECOND;

  private final Term term;
  private final SequencedSet<BacklogReader> waiting = new LinkedHashSet<>();

  /** When each read under way began, by its ID. */
  private final Map<Long, Long> reads = new HashMap<>();

  private double window = 1;
  private long readAt;
  private long usualCommitNanos;
  private long commits;
  private boolean roundDue;

  BacklogThrottle(Term term) {
    this.term = term;
  }

  /** Costs next to nothing, so every worker's every report may ask. */
  void askForTurn(BacklogReader backlog) {
    waiting.add(backlog);
    if (!roundDue) {
      roundDue = true;
      term.schedule(REST_NANOS, this::giveTurns);
    }
  }

  private void giveTurns() {
    reads.values().removeIf(at -> term.nanos() - at > LOST_NANOS);
    for (var round = new ArrayDeque<>(waiting); !round.isEmpty(); ) {
      BacklogReader backlog = round.poll();
      if (reads.size() < (int) window || backlog.isNearlyLive()) {
        waiting.remove(backlog);
        if (backlog.advance()) {
          waiting.add(backlog);
          round.add(backlog);
        }
      }
    }
    roundDue = false;
  }

  void onReadBegun(long id) {
    readAt = isAtRest() ? term.nanos() : readAt;
    reads.put(id, term.nanos());
  }

  void onReadEnded(long id) {
    reads.remove(id);
    window = Math.min(MOST_READS, window + (term.nanos() - readAt) / GROWTH_NANOS);
    readAt = term.nanos();
    if (!waiting.isEmpty()) {
      askForTurn(waiting.getFirst());
    }
  }

  void onCommit(long nanos) {
    // A new leader may read from its first moment, and must learn what is usual meanwhile.
    if (isAtRest() || commits < USUAL_COMMITS) {
      usualCommitNanos += (nanos - usualCommitNanos) / Math.min(++commits, USUAL_COMMITS);
    }
    if (isAtRest()) {
      window = 1;
    } else if (nanos > 2 * usualCommitNanos + SLOWER_NANOS) {
      term.mark("group.yielded");
      window = Math.max(1, window / 2);
    }
  }

  private boolean isAtRest() {
    return reads.isEmpty() && term.nanos() - readAt > AT_REST_NANOS;
  }
}
