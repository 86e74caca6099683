package dev.braid.broker.cluster;

import dev.braid.protocol.model.Era;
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

  /** A reading is dropped once there is one this much newer: silence alone drops none. */
  private static final long STALE_NANOS = 10 * READING_NANOS;

  private record Reading(long offsetMillis, long takenAt) {}

  private final Clock clock;
  private final int self;
  private final Map<Integer, Reading> readings = new TreeMap<>();

  /** The last median that more than one clock stood behind. It breaks ties. */
  private OptionalLong confirmedOffsetMillis = OptionalLong.empty();

  private int era;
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
    // A peer's reading is late by its time in transit, so a clock that agrees is the more exact.
    long own = clock.wallMillis();
    long median = clock.nanos() / Clock.MILLISECOND + offsetMillis;
    return isTolerable(own - median) ? own : median;
  }

  /** That time, in the latest era that this node has heard of. */
  public long logMillis() {
    return Era.logMillis(era, millis());
  }

  public int era() {
    return era;
  }

  /** Some log has reached this era, or must. All follow it, so that their times compare. */
  public void onEra(int heard) {
    era = Math.clamp(heard, era, Era.LAST);
  }

  /** How far this node's wall clock is ahead of the median; negative if it is behind. */
  public long skewMillis() {
    return skewMillis;
  }

  PeerMessage.WallClock reading() {
    return new PeerMessage.WallClock(clock.wallMillis(), era);
  }

  /** A node that is a seed hears from itself, and must not count twice. */
  public void onReading(int node, PeerMessage.WallClock reading) {
    onEra(reading.era());
    if (node != self) {
      readings.put(node, new Reading(offsetOf(reading.millis()), clock.nanos()));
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
    // With nothing to break a tie, the earlier: a log's time can catch up at once, but not go back.
    return Math.clamp(confirmedOffsetMillis.orElse(low), low, high);
  }

  private long offsetOf(long wallMillis) {
    return wallMillis - clock.nanos() / Clock.MILLISECOND;
  }

  private static boolean isTolerable(long millis) {
    return Math.abs(millis) <= NodeReport.MAX_CLOCK_SKEW_MILLIS;
  }
}
