package dev.braid.broker.cluster;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of day by the median of this node's wall clock and its peers', so that one wrong clock
 * among three does not move it. Each clock is held as an offset from this node's monotonic clock.
 *
 * <p>It is for timestamps only. Nothing expires by it: see {@code LogClock}.
 */
public final class ClusterClock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  /** How often a node sends its clock to each peer that it is talking to. */
  static final long READING_NANOS = Clock.SECOND;

  /** A reading is dropped only when another is this much newer, never merely by age. */
  private static final long STALE_NANOS = 10 * READING_NANOS;

  private record Reading(long offsetMillis, long takenAt) {}

  private final Clock clock;
  private final int self;
  private final Map<Integer, Reading> readings = new TreeMap<>();

  /** The last median on which at least two clocks agreed. It breaks ties. */
  private OptionalLong confirmedOffsetMillis = OptionalLong.empty();

  private long offsetMillis;
  private long skewMillis;
  private boolean outdated = true;
  private boolean warned;

  public ClusterClock(Clock clock, int self) {
    this.self = self;
    this.clock = clock;
  }

  /** Milliseconds since 1970. It may jump either way. */
  public long millis() {
    if (outdated) {
      update();
    }
    // A peer's reading includes network delay, so prefer the local clock if the two agree.
    long own = clock.wallMillis();
    long median = clock.nanos() / Clock.MILLISECOND + offsetMillis;
    return isTolerable(own - median) ? own : median;
  }

  /** How far this node's wall clock is ahead of the median; negative if it is behind. */
  public long skewMillis() {
    return skewMillis;
  }

  /** A node that is a seed hears from itself, and must not count twice. */
  public void onReading(int node, long wallMillis) {
    if (node != self) {
      readings.put(node, new Reading(offsetOf(wallMillis), clock.nanos()));
      outdated = true;
    }
  }

  /** Reads this node's own clock again, and logs when it has gone wrong or been put right. */
  public void tick() {
    update();
    boolean skewed = !isTolerable(skewMillis);
    if (skewed && !warned) {
      LOG.warn("this node's clock is off by {} ms from its peers', and is ignored", skewMillis);
    } else if (warned && !skewed) {
      LOG.info("this node's clock agrees with its peers' again");
    }
    warned = skewed;
  }

  private void update() {
    outdated = false;
    long newest = readings.values().stream().mapToLong(Reading::takenAt).max().orElse(0);
    readings.values().removeIf(reading -> newest - reading.takenAt > STALE_NANOS);
    long own = offsetOf(clock.wallMillis());
    offsetMillis = median(own);
    skewMillis = own - offsetMillis;
  }

  private long median(long own) {
    LongStream peers = readings.values().stream().mapToLong(Reading::offsetMillis);
    long[] sorted = LongStream.concat(LongStream.of(own), peers).sorted().toArray();
    long low = sorted[(sorted.length - 1) / 2];
    long high = sorted[sorted.length / 2];
    if (sorted.length > 1 && isTolerable(high - low)) {
      confirmedOffsetMillis = OptionalLong.of(low);
    }
    // Without a tie-breaker, take the earlier clock: a log's time can jump forward, but never back.
    return Math.clamp(confirmedOffsetMillis.orElse(low), low, high);
  }

  private long offsetOf(long wallMillis) {
    return wallMillis - clock.nanos() / Clock.MILLISECOND;
  }

  private static boolean isTolerable(long millis) {
    return Math.abs(millis) <= NodeReport.MAX_CLOCK_SKEW_MILLIS;
  }
}
