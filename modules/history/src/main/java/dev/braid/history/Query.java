package dev.braid.history;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import java.util.Optional;

/**
 * Which of a topic's messages are wanted.
 *
 * @param fromMillis the earliest time of day
 * @param toMillis just after the latest
 */
public record Query(Optional<String> key, Optional<String> subKey, long fromMillis, long toMillis) {
  public static final Query ALL = new Query(Optional.empty(), Optional.empty(), 0, Long.MAX_VALUE);

  public Query {
    if (subKey.isPresent() && key.isEmpty()) {
      throw new IllegalArgumentException("a sub-key can be found only under its key: give both");
    } else if (fromMillis > toMillis) {
      throw new IllegalArgumentException("the span of time ends before it begins");
    }
  }

  /** Other keys and sub-keys may share these positions. */
  public Range range() {
    return subKey
        .map(it -> Range.only(Position.of(key.orElseThrow(), it)))
        .or(() -> key.map(Range::ofKey))
        .orElse(Range.ALL);
  }

  public boolean matches(Delivery delivery) {
    return overlaps(delivery.timeMillis(), delivery.timeMillis())
        && (key.isEmpty() || key.get().equals(delivery.message().key()))
        && (subKey.isEmpty() || subKey.get().equals(delivery.message().subKey()));
  }

  /** Whether it wants any time from the oldest to the newest. */
  public boolean overlaps(long oldestMillis, long newestMillis) {
    return fromMillis <= newestMillis && oldestMillis < toMillis;
  }
}
