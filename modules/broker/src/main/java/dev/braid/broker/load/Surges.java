package dev.braid.broker.load;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.KeyPast;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.UsualRate;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Which of a log's keys are surging, by their {@link UsualRate}.
 *
 * <p>Keys that share a lane are watched together, by their starting lane. A key that leaves takes
 * that past with it, as a bound on its own, and passes it on from log to log. Nothing is stored,
 * but a leader tells its followers, so that one of them can go on from there.
 */
public final class Surges {
  /** For a split's children to open, and for its parent to be read. */
  private static final long KEPT_NANOS = 10 * Clock.SECOND;

  private static final long NEWS_NANOS = 2 * Clock.SECOND;

  /** The news has the busiest, and stays a small frame. */
  private static final int MOST_IN_NEWS = 512;

  /** One key, or a starting lane. */
  private record Keys(int topic, Range range) {
    static Keys of(LaneInfo lane) {
      return lane.range().isWithinOneKey()
          ? new Keys(lane.topic(), Position.keyRange(lane.range().start()))
          : new Keys(lane.topic(), lane.origin().root());
    }
  }

  private static final class Watch {
    UsualRate usual;
    long seenAt;

    // Of its open lanes in this log, while they are being added up.
    double rate;
    double width;

    Watch(UsualRate usual, long now) {
      this.usual = usual;
      this.seenAt = now;
    }
  }

  private final Clock clock;
  private final ToDoubleFunction<Lane> messagesPerSecond;
  private final Map<Keys, Watch> watches = new LinkedHashMap<>();
  private long newsAt = Long.MIN_VALUE;

  Surges(Clock clock, ToDoubleFunction<Lane> messagesPerSecond) {
    this.clock = clock;
    this.messagesPerSecond = messagesPerSecond;
  }

  /** A few times a second. */
  public void observe(List<Lane> open) {
    long now = clock.nanos();
    for (Lane lane : open) {
      Watch watch =
          watches.computeIfAbsent(Keys.of(lane.info()), _ -> new Watch(UsualRate.UNKNOWN, now));
      watch.rate += messagesPerSecond.applyAsDouble(lane);
      watch.width += (double) lane.info().range().width();
    }
    watches.forEach(
        (keys, watch) -> {
          if (watch.width > 0) {
            // Sub-keys are hashed, so any part of a key tells the rate of the whole.
            double parts = keys.range.isWithinOneKey() ? keys.range.width() / watch.width : 1;
            // In no time, nothing has been metered that could outweigh an inherited past.
            if (now > watch.seenAt || !watch.usual.hasPast()) {
              watch.usual = watch.usual.after(watch.rate * parts, now - watch.seenAt);
            }
            watch.seenAt = now;
            watch.rate = 0;
            watch.width = 0;
          }
        });
    watches.values().removeIf(watch -> now - watch.seenAt > KEPT_NANOS);
  }

  /** Whether the lane's key is surging; or, if it has several, whether they are together. */
  public boolean includes(Lane lane) {
    return usualOf(lane.info()).isSurging();
  }

  /** Of the lane's key; or, if it has several, of its starting lane. */
  public UsualRate usualOf(LaneInfo lane) {
    Watch watch = watches.get(Keys.of(lane));
    return watch == null ? UsualRate.UNKNOWN : watch.usual;
  }

  /** What the logs of a lane's children should know of the keys that have them to themselves. */
  public List<KeyPast> pastsFor(LaneInfo parent, List<Range> children) {
    UsualRate usual = usualOf(parent);
    // A key that leaves its lane-mates is surging until its own lanes show otherwise.
    UsualRate inherited =
        parent.range().isWithinOneKey()
            ? usual
            : new UsualRate(usual.messagesPerSecond(), usual.watchedNanos(), true);
    return children.stream()
        .filter(child -> usual.hasPast() && child.isWithinOneKey())
        .map(child -> new KeyPast(parent.topic(), Position.keyRange(child.start()), inherited))
        .distinct()
        .toList();
  }

  /** What this log has seen of a key for itself stands. */
  public void inherit(List<KeyPast> pasts) {
    for (KeyPast past : pasts) {
      watches.putIfAbsent(
          new Keys(past.topic(), past.keys()), new Watch(past.usual(), clock.nanos()));
      newsAt = Long.MIN_VALUE;
    }
  }

  /** What the followers should hear; or nothing, if they have lately heard it. */
  public List<KeyPast> takeNews() {
    if (clock.nanos() < newsAt) {
      return List.of();
    }
    newsAt = clock.nanos() + NEWS_NANOS;
    return watches.entrySet().stream()
        .map(it -> new KeyPast(it.getKey().topic, it.getKey().range, it.getValue().usual))
        .filter(it -> it.usual().hasPast())
        .sorted(Comparator.comparingDouble(it -> -it.usual().messagesPerSecond()))
        .limit(MOST_IN_NEWS)
        .toList();
  }
}
