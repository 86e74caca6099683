package dev.braid.sim.crowd;

import java.util.Map;
import java.util.stream.LongStream;

/**
 * What happened in one second of a run, and how things stood at its end.
 *
 * @param number from 1
 * @param longestMillis the longest wait of a write, answered in this second or still waiting
 * @param relayed the requests that each running broker was asked to relay
 * @param loopPercent the work and stalls that each running broker's loop was charged
 */
record Second(
    int number,
    Map<String, Long> counts,
    long unanswered,
    long unread,
    int medianMillis,
    int ackTailMillis,
    int deliveryTailMillis,
    long longestMillis,
    Spread connections,
    Spread relayed,
    long relayedByVictim,
    Spread brokerQueueMillis,
    Spread loadQueueMillis,
    Spread loopPercent) {

  /** A figure of each of several machines. */
  record Spread(long median, long most) {
    static Spread of(LongStream figures) {
      long[] sorted = figures.sorted().toArray();
      return new Spread(sorted[sorted.length / 2], sorted[sorted.length - 1]);
    }
  }

  long count(String name) {
    return counts.getOrDefault(name, 0L);
  }

  int tailMillis() {
    return Math.max(ackTailMillis, deliveryTailMillis);
  }
}
