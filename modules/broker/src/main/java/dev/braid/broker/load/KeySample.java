package dev.braid.broker.load;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The positions of a lane's latest messages, and what a count of messages can prove. */
final class KeySample {
  /** Fewer events than this may be chance. */
  static final int SIGNIFICANT = 8;

  /** How many standard deviations of a Poisson count are put down to chance. */
  private static final double DEVIATIONS = 3;

  private static final double DOMINANT_SHARE = 0.25;
  private static final int POSITIONS = 512;

  /** The fewest in which a majority is significant. */
  private static final int RECENT = 2 * SIGNIFICANT;

  private final long[] positions = new long[POSITIONS];

  /** The keys of one message in {@link #RECENT}, for reports. */
  private final String[] names = new String[POSITIONS / SIGNIFICANT];

  private long count;

  /** The least mean that could have given this count. */
  static double lowerBound(long count) {
    return Math.max(0, count - DEVIATIONS * Math.sqrt((double) count));
  }

  static boolean exceeds(long count, long other) {
    return count - other > DEVIATIONS * Math.sqrt((double) count + other);
  }

  void add(long position, byte[] record) {
    if (count % RECENT == 0) {
      names[(int) (count / RECENT % names.length)] = Records.key(record);
    }
    positions[(int) (count++ % POSITIONS)] = position;
  }

  long[] latest(long messages) {
    return LongStream.range(Math.max(0, count - Math.clamp(messages, RECENT, POSITIONS)), count)
        .map(i -> positions[(int) (i % POSITIONS)])
        .toArray();
  }

  /** Whether most of the latest messages had this position's key. */
  boolean isHeaviest(long position) {
    return countOf(Position.keyStart(position), RECENT) > RECENT / 2;
  }

  /**
   * The keys that each have over a quarter of so many latest messages, if together they have a
   * majority that is not mere chance; or none.
   */
  List<Long> dominantKeys(long messages) {
    Map<Long, Long> counts = countByKey(messages);
    long all = counts.values().stream().mapToLong(Long::longValue).sum();
    counts.values().removeIf(count -> count <= DOMINANT_SHARE * all);
    long theirs = counts.values().stream().mapToLong(Long::longValue).sum();
    return theirs > all / 2 && lowerBound(theirs) > (all - theirs) / 2.0
        ? List.copyOf(counts.keySet())
        : List.of();
  }

  double heaviestShare() {
    return count == 0
        ? 0
        : (double) Collections.max(countByKey(POSITIONS).values()) / Math.min(count, POSITIONS);
  }

  private Map<Long, Long> countByKey(long messages) {
    return Arrays.stream(latest(messages))
        .mapToObj(Position::keyStart)
        .collect(Collectors.groupingBy(key -> key, TreeMap::new, Collectors.counting()));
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
        Arrays.stream(names)
            .filter(Objects::nonNull)
            .collect(Collectors.groupingBy(key -> key, TreeMap::new, Collectors.counting()));
    double each =
        messagesPerSecond / Math.max(1, counts.values().stream().mapToLong(Long::longValue).sum());
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(each == 0 ? 0 : 3)
        .map(
            it ->
                new NodeReport.HotKey(it.getKey(), it.getValue() * each, hasOneSubKey(it.getKey())))
        .toList();
  }

  private boolean hasOneSubKey(String key) {
    Range ofKey = Range.ofKey(key);
    LongSummaryStatistics sampled =
        Arrays.stream(latest(POSITIONS)).filter(ofKey::contains).summaryStatistics();
    return sampled.getCount() >= SIGNIFICANT && sampled.getMin() == sampled.getMax();
  }
}
