package dev.braid.broker.cluster;

import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of day by the median of the nodes' wall clocks, so that a minority of wrong ones does
 * not move it. A node talks to few peers, so it follows the median of whoever hears the most
 * clocks. That is the controller's leader, which hears all. Each clock is held as an offset from
 * this node's monotonic clock.
 *
 * <p>It is for timestamps only. Nothing expires by it: see {@code LogClock}.
 */
public final class ClusterClock implements ClusterTime {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  /** How often a node sends its clock to each peer that it is talking to. */
  static final long READING_NANOS = Clock.SECOND;

  /** A reading is dropped once there is one this much newer: silence alone drops none. */
  private static final long STALE_NANOS = 10 * READING_NANOS;

  /**
   * A peer's clock, as it was heard.
   *
   * @param transitMillis the longest that it can have been on its way; empty until the peer has
   *     heard from this node
   */
  private record Reading(PeerMessage.WallClock said, long takenAt, OptionalLong transitMillis) {
    /** Of the offsets that a time in it may stand for, the nearest to this node's own. */
    long offsetOf(long millis, long own) {
      long least = millis - takenAt / Clock.MILLISECOND;
      return least + Math.clamp(own - least, 0, transitMillis.orElse(0));
    }
  }

  private final Clock clock;
  private final int self;
  private final long startedMillis;
  private final Map<Integer, Reading> readings = new TreeMap<>();

  /** The last median that more than one clock stood behind. It breaks ties. */
  private OptionalLong confirmedOffsetMillis = OptionalLong.empty();

  private int era;
  private long offsetMillis;

  /** The median of the clocks that this node hears itself, and how many of them it can rely on. */
  private long heardOffsetMillis;

  private int heardClocks;
  private long skewMillis;
  private long skewAtLastTickMillis;
  private long lastingSkewMillis;
  private boolean outdated = true;
  private boolean warned;

  public ClusterClock(Clock clock, int self) {
    this.self = self;
    this.clock = clock;
    this.startedMillis = monotonicMillis();
  }

  /** Milliseconds since 1970. It may jump either way. */
  public long millis() {
    return millis(clock, offsetMillis());
  }

  /** A peer's reading may be a second old, so a clock that agrees is the more exact. */
  static long millis(Clock clock, long offsetMillis) {
    long own = clock.wallMillis();
    long median = clock.nanos() / Clock.MILLISECOND + offsetMillis;
    return isTolerable(own - median) ? own : median;
  }

  /** Of the median, from this node's monotonic clock. */
  public long offsetMillis() {
    if (outdated) {
      update();
    }
    return offsetMillis;
  }

  @Override
  public long logMillis() {
    return Era.logMillis(era, millis());
  }

  /** The latest time of day that any clock shows, of those that this node hears. */
  public long latestMillis() {
    long own = clock.wallMillis() - monotonicMillis();
    return monotonicMillis()
        + readings.values().stream()
            .mapToLong(it -> it.offsetOf(it.said.millis(), own))
            .reduce(own, Math::max);
  }

  @Override
  public int era() {
    return era;
  }

  @Override
  public void onEra(int heard) {
    era = Math.clamp(heard, era, Era.LAST);
  }

  /** How far this node's wall clock is ahead of the median; negative if it is behind. */
  public long skewMillis() {
    return lastingSkewMillis;
  }

  public PeerMessage.WallClock readingFor(int node) {
    long now = monotonicMillis();
    Reading last = readings.get(node);
    long echo = last == null ? 0 : last.said.stampMillis() + now - last.takenAt / Clock.MILLISECOND;
    return new PeerMessage.WallClock(
        clock.wallMillis(), era, now + heardOffsetMillis, heardClocks, now, echo);
  }

  /** A node that is a seed hears from itself, and must not count twice. */
  public void onReading(int node, PeerMessage.WallClock reading) {
    onEra(reading.era());
    if (node != self) {
      readings.put(node, new Reading(reading, clock.nanos(), millisSince(reading.echoMillis())));
      outdated = true;
    }
  }

  /** Empty if there is no echo, or it is of a stamp from before this node restarted. */
  private OptionalLong millisSince(long echoMillis) {
    long millis = monotonicMillis() - echoMillis;
    return echoMillis != 0 && echoMillis >= startedMillis && (millis >= 0 || isTolerable(millis))
        ? OptionalLong.of(Math.max(0, millis))
        : OptionalLong.empty();
  }

  /** Reads this node's own clock again, and logs when it has gone wrong or been put right. */
  public void tick() {
    update();
    // A stall in the midst of a task passes for a skew, but only once.
    lastingSkewMillis =
        Math.abs(skewMillis) < Math.abs(skewAtLastTickMillis) ? skewMillis : skewAtLastTickMillis;
    skewAtLastTickMillis = skewMillis;
    boolean skewed = !isTolerable(lastingSkewMillis);
    if (skewed && !warned) {
      LOG.warn(
          "this node's clock is off by {} ms from its peers', and is ignored", lastingSkewMillis);
    } else if (warned && !skewed) {
      LOG.info("this node's clock agrees with its peers' again");
    }
    warned = skewed;
  }

  private void update() {
    outdated = false;
    long newest = readings.values().stream().mapToLong(Reading::takenAt).max().orElse(0);
    readings.values().removeIf(reading -> newest - reading.takenAt > STALE_NANOS);
    long own = clock.wallMillis() - monotonicMillis();
    List<Reading> timed =
        readings.values().stream().filter(it -> it.transitMillis.isPresent()).toList();
    // The rest may only be late. They keep a new node from stamping by a fast clock, but blame
    // none.
    boolean reliable = 2 * timed.size() > readings.size();
    heardOffsetMillis = median(reliable ? timed : readings.values(), own);
    heardClocks = reliable ? timed.size() + 1 : 0;
    Optional<Reading> wider =
        timed.stream()
            .max(Comparator.comparingInt(it -> it.said.clocks()))
            .filter(it -> it.said.clocks() > heardClocks);
    offsetMillis =
        wider.map(it -> it.offsetOf(it.said.medianMillis(), own)).orElse(heardOffsetMillis);
    skewMillis = reliable || wider.isPresent() ? own - offsetMillis : 0;
  }

  private long median(Collection<Reading> heard, long own) {
    LongStream peers = heard.stream().mapToLong(it -> it.offsetOf(it.said.millis(), own));
    long[] sorted = LongStream.concat(LongStream.of(own), peers).sorted().toArray();
    long low = sorted[(sorted.length - 1) / 2];
    long high = sorted[sorted.length / 2];
    if (sorted.length > 1 && isTolerable(high - low)) {
      confirmedOffsetMillis = OptionalLong.of(low);
    }
    // With nothing to break a tie, the earlier: a log's time can catch up at once, but not go back.
    return Math.clamp(confirmedOffsetMillis.orElse(low), low, high);
  }

  private long monotonicMillis() {
    return clock.nanos() / Clock.MILLISECOND;
  }

  private static boolean isTolerable(long millis) {
    return Math.abs(millis) <= NodeReport.MAX_CLOCK_SKEW_MILLIS;
  }
}
