package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The brokers' time, with which a producer stamps each send. A stamp from this machine's own clock
 * might be too old for its lane to say whether the send was saved.
 */
final class Stamps {
  /** Enough to outvote one: a node that has yet to hear from a peer gives its own clock. */
  private static final int WITNESSES = 3;

  private final Clock clock;

  /** By node, from the first few that have welcomed this producer. */
  private final Map<Integer, Long> welcomeOffsetsMillis = new HashMap<>();

  /** For the logs that have said that their clocks differ from the rest. */
  private Map<Integer, Long> logOffsetsMillis = Map.of();

  private long offsetMillis;
  private boolean areSet;

  Stamps(Clock clock) {
    this.clock = clock;
  }

  boolean areSet() {
    return areSet;
  }

  /** The first welcome counts until there are enough for a median. */
  void onWelcome(int node, long brokersMillis) {
    areSet = true;
    if (welcomeOffsetsMillis.size() < WITNESSES) {
      welcomeOffsetsMillis.put(node, brokersMillis - monotonicMillis());
      List<Long> sorted = welcomeOffsetsMillis.values().stream().sorted().toList();
      if (sorted.size() % 2 == 1) {
        offsetMillis = sorted.get(sorted.size() / 2);
      }
    }
  }

  void correct(int log, long logMillis) {
    logOffsetsMillis = logOffsetsMillis.isEmpty() ? new HashMap<>() : logOffsetsMillis;
    logOffsetsMillis.put(log, logMillis - monotonicMillis());
  }

  long nowIn(int log) {
    Long own = logOffsetsMillis.isEmpty() ? null : logOffsetsMillis.get(log);
    return monotonicMillis() + (own == null ? offsetMillis : own);
  }

  private long monotonicMillis() {
    return clock.nanos() / Clock.MILLISECOND;
  }
}
