package dev.braid.broker.group;

import dev.braid.protocol.Backoff;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The workers that one message has cost its group, by hanging all their calls or by killing them.
 * Each attempt may cost another, so attempts become rare, and other messages have the time between.
 */
final class StoppedWorkers {
  /** From 15 s to 8 minutes. */
  private static final Backoff PAUSE = new Backoff(15 * Clock.SECOND, 5);

  /** Those that are still hung, or have stopped and not been replaced; and since when. */
  private final Map<Long, Long> hung = new LinkedHashMap<>();

  private int ended;
  private long pausedUntil = Long.MIN_VALUE;

  void onHung(long worker, long at) {
    hung.putIfAbsent(worker, at);
  }

  /** Its pause differs from that of any sound message which was blamed beside it. */
  void onKilled(long now, RandomGenerator random) {
    pausedUntil = now + random.nextLong(PAUSE.nanos(ended) / 2, PAUSE.nanos(ended));
    ended++;
  }

  /** An earlier leader's pause is not resumed, or changes of leader could prolong it for ever. */
  void inherit(int attempts) {
    ended = Math.max(ended, attempts);
  }

  /** A worker that replaces a hung one first has some time for others. One hang proves nothing. */
  void review(GroupMembers members, long now) {
    for (var worker : List.copyOf(hung.entrySet())) {
      if (members.hasReplaced(worker.getKey(), worker.getValue())) {
        int count = ended++ + hung.size();
        pausedUntil = count > 1 ? now + PAUSE.nanos(count) : pausedUntil;
        hung.remove(worker.getKey());
      } else if (members.isTaking(worker.getKey())) {
        hung.remove(worker.getKey());
      }
    }
  }

  boolean isPaused(long now) {
    return now < pausedUntil;
  }

  boolean haveAnyEnded() {
    return ended > 0;
  }

  /** Those that have stopped, and that no other has joined since. */
  List<Long> missing(GroupMembers members) {
    return hung.keySet().stream().filter(worker -> !members.isConnected(worker)).toList();
  }
}
