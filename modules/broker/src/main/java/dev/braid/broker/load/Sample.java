package dev.braid.broker.load;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Whose messages a lane is being offered: the latest positions, and the keys that it usually has.
 */
final class Sample {
  static final int POSITIONS = 512;

  private static final int RECENT = 16;
  private static final int NAMES = 64;
  private static final int NAME_EVERY = 16;

  /** Of all the names together, so a lane with long keys remembers fewer. */
  private static final int NAME_CHARS = NAMES * 48;

  private static final int USUAL_KEYS = 32;

  /** A key has taken over once the others' share has fallen by this factor. */
  private static final int TAKEOVER_FACTOR = 3;

  /** It grows as it fills, since most of a large topic's lanes may see few messages. */
  private long[] positions = new long[1];

  private final ArrayDeque<String> names = new ArrayDeque<>(0);
  private int nameChars;

  /** Taken by time and not by count, so that a flood does not wash them out at once. */
  private final long[] usualKeys = new long[USUAL_KEYS];

  private long count;
  private long usualCount;
  private boolean hasSeveralKeys;

  void add(long position, byte[] bytes, int recordAt, int length) {
    if (count % NAME_EVERY == 0) {
      addName(Records.key(bytes, recordAt, length));
    }
    hasSeveralKeys =
        hasSeveralKeys || (count > 0 && keyAt(count - 1) != Position.keyStart(position));
    if (count == positions.length && count < POSITIONS) {
      positions = Arrays.copyOf(positions, 2 * positions.length);
    }
    positions[(int) (count++ % POSITIONS)] = position;
  }

  private void addName(String name) {
    names.add(name);
    nameChars += name.length();
    while (names.size() > NAMES || nameChars > NAME_CHARS) {
      nameChars -= names.remove().length();
    }
  }

  /** Counts the latest message's key among the usual ones. */
  void noteUsual() {
    if (count > 0) {
      usualKeys[(int) (usualCount++ % USUAL_KEYS)] = keyAt(count - 1);
    }
  }

  /** Of the last few seconds, and roughly. 1 if nothing is usual yet. */
  double usualShareOf(long key) {
    int usual = (int) Math.min(usualCount, USUAL_KEYS);
    int same = 0;
    for (int i = 0; i < usual; i++) {
      same += usualKeys[i] == key ? 1 : 0;
    }
    return usual == 0 ? 1 : (double) same / usual;
  }

  boolean hasSeveralKeys() {
    return hasSeveralKeys;
  }

  long[] latest(int most) {
    return LongStream.range(Math.max(0, count - most), count)
        .map(i -> positions[(int) (i % POSITIONS)])
        .toArray();
  }

  /** Whether most of the latest messages had this position's key. */
  boolean isHeaviest(long position) {
    return countOf(Position.keyStart(position), RECENT) > RECENT / 2;
  }

  /**
   * Whether one key has far more of so many latest messages than it usually does. The burst that
   * follows a stall has every key in its usual share, so this tells a sale from one.
   */
  boolean isTakenOver(long messages) {
    int latest = Math.clamp(messages, RECENT, POSITIONS);
    long key = candidateAmong(latest);
    return TAKEOVER_FACTOR * (latest - countOf(key, latest)) < (1 - usualShareOf(key)) * latest;
  }

  OptionalLong majorityKey(int latest) {
    long key = candidateAmong(latest);
    return countOf(key, latest) > latest / 2 ? OptionalLong.of(key) : OptionalLong.empty();
  }

  double heaviestShare() {
    long[] sorted = Arrays.copyOf(positions, (int) Math.min(count, POSITIONS));
    Arrays.sort(sorted);
    int most = 0;
    for (int i = 0; i < sorted.length; i++) {
      // A key's positions are now side by side.
      most += Position.keyStart(sorted[i]) == Position.keyStart(sorted[i - most]) ? 1 : 0;
    }
    return count == 0 ? 0 : (double) most / sorted.length;
  }

  /** The key that has most of them, if any does: Boyer and Moore's vote. */
  private long candidateAmong(int latest) {
    long candidate = 0;
    int lead = 0;
    for (long i = Math.max(0, count - latest); i < count; i++) {
      candidate = lead == 0 ? keyAt(i) : candidate;
      lead += keyAt(i) == candidate ? 1 : -1;
    }
    return candidate;
  }

  private int countOf(long key, int latest) {
    int same = 0;
    for (long i = Math.max(0, count - latest); i < count; i++) {
      same += keyAt(i) == key ? 1 : 0;
    }
    return same;
  }

  private long keyAt(long i) {
    return Position.keyStart(positions[(int) (i % POSITIONS)]);
  }

  List<NodeReport.HotKey> hotKeys(double messagesPerSecond) {
    Map<String, Long> counts =
        names.stream()
            .collect(Collectors.groupingBy(key -> key, TreeMap::new, Collectors.counting()));
    double each =
        messagesPerSecond / Math.max(1, counts.values().stream().mapToLong(Long::longValue).sum());
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(each == 0 ? 0 : 3)
        .map(it -> new NodeReport.HotKey(it.getKey(), it.getValue() * each))
        .toList();
  }
}
