package dev.braid.client.core.producer;

import dev.braid.protocol.Backoff;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Which node of a district a producer wants as its relay. The producers of one machine rank the
 * nodes alike, so that it talks to few. See journal/relays.md.
 */
final class RelayChoice {
  /**
   * Fibonacci hashing spreads evenly spaced IP addresses more evenly than a random choice would.
   */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private static final Backoff AVOIDANCE = new Backoff(60 * Clock.SECOND, 5);

  private record Avoided(long order, long until, int times) {}

  private final Map<Integer, Avoided> avoided = new TreeMap<>();
  private final Random random;
  private int key;
  private long givenUp;

  RelayChoice(int machine, Random random) {
    this.key = machine;
    this.random = random;
  }

  /** The first in rank that is not avoided; or else the one that was given up longest ago. */
  int among(List<Integer> nodes, long now) {
    return ranked(nodes).stream()
        .min(Comparator.comparingLong(node -> orderOfAvoiding(node, now)))
        .orElseThrow();
  }

  /** It may still be unwell when it is tried again, so each time it is avoided for longer. */
  void avoid(int node, long now) {
    Avoided last = avoided.get(node);
    int times = last == null ? 0 : last.times + (now < last.until ? 0 : 1);
    long nanos = AVOIDANCE.nanos(times);
    avoided.put(node, new Avoided(givenUp++, now + nanos + random.nextLong(nanos), times));
  }

  /** Too many producers rank the nodes as this one does. */
  void rankAtRandom() {
    key = random.nextInt();
  }

  private long orderOfAvoiding(int node, long now) {
    Avoided last = avoided.get(node);
    return last != null && now < last.until ? last.order : Long.MIN_VALUE;
  }

  /** Each digit of a fraction picks the next, so a lost relay's machines spread over the rest. */
  private List<Integer> ranked(List<Integer> nodes) {
    List<Integer> left = new ArrayList<>(nodes);
    List<Integer> ranked = new ArrayList<>(nodes.size());
    long fraction = (key * GOLDEN_RATIO) >>> Integer.SIZE;
    while (!left.isEmpty()) {
      long scaled = fraction * left.size();
      ranked.add(left.remove((int) (scaled >>> Integer.SIZE)));
      fraction = scaled & 0xFFFF_FFFFL;
    }
    return ranked;
  }
}
