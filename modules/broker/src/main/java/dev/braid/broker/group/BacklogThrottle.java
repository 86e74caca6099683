package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * Gives one log's backlogs their turns, so that backlogs take only what live traffic leaves: a
 * moment of the leader's loop now and then, and a {@link ReadWindow}.
 */
final class BacklogThrottle {
  interface Backlog {
    /** Whether it has only just slipped out of memory, and so need not wait for the window. */
    boolean isNearlyLive();

    /** Takes one step, and returns whether it could. */
    boolean advance();
  }

  /** With no read for this long, the backlog has ended. A read that takes longer is lost. */
  private static final long AT_REST_NANOS = Clock.SECOND;

  /** Beyond the window. Each read holds a chunk, and hundreds of groups can fall behind at once. */
  private static final int NEARLY_LIVE_READS = 8;

  /** Between rounds of turns. Planning for forty slices at every report would fill the loop. */
  private static final long REST_NANOS = 2 * Clock.MILLISECOND;

  private final LeaderContext leader;
  private final SequencedSet<Backlog> waiting = new LinkedHashSet<>();

  /** When each read under way began, by its ID. */
  private final Map<Long, Long> reads = new HashMap<>();

  private final BooleanSupplier hasSeveralGroups;
  private final ReadWindow window;
  private long readAt = Long.MIN_VALUE;
  private boolean roundDue;

  BacklogThrottle(LeaderContext leader, BooleanSupplier hasSeveralGroups) {
    this.hasSeveralGroups = hasSeveralGroups;
    this.leader = leader;
    this.window = new ReadWindow(leader.node().loop(), leader.tuning().laneMessagesPerSecond());
  }

  /** Costs next to nothing, so every worker's every report may ask. */
  void askForTurn(Backlog backlog) {
    waiting.add(backlog);
    if (!roundDue) {
      roundDue = true;
      leader.schedule(REST_NANOS, this::giveTurns);
    }
  }

  private void giveTurns() {
    reads.values().removeIf(at -> leader.nanos() - at > AT_REST_NANOS);
    for (var round = new ArrayDeque<>(waiting); !round.isEmpty(); ) {
      Backlog backlog = round.poll();
      if (reads.size() < window.size()
          || (reads.size() < window.size() + NEARLY_LIVE_READS && backlog.isNearlyLive())) {
        waiting.remove(backlog);
        if (backlog.advance()) {
          waiting.add(backlog);
          round.add(backlog);
        }
      }
    }
    roundDue = false;
  }

  void onReadBegun(long id, long messages) {
    if (isAtRest()) {
      readAt = leader.nanos();
      window.restart(hasSeveralGroups.getAsBoolean());
    }
    reads.put(id, leader.nanos());
    long pauseNanos = window.onRead(messages);
    if (pauseNanos > 0) {
      leader.schedule(pauseNanos, this::wakeWaiting);
    }
  }

  void onReadEnded(long id) {
    reads.remove(id);
    window.onReadingFor(leader.nanos() - readAt);
    readAt = leader.nanos();
    wakeWaiting();
  }

  void onQueueing(int millis) {
    if (window.onQueueing(millis, !isAtRest())) {
      leader.mark("group.yielded");
    }
  }

  void onCommit(long nanos) {
    if (window.onCommit(nanos, !isAtRest())) {
      leader.mark("group.yielded");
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
    return reads.isEmpty()
        && leader.nanos() - AT_REST_NANOS > Math.max(readAt, window.pausedUntil());
  }
}
