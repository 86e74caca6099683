package dev.braid.broker.lane;

import dev.braid.protocol.model.Range;
import java.util.List;

/**
 * Watermarks that a log has yet to fetch from another, for the children of one seal.
 *
 * @param parent one of the seal's parents in that other log. It names the transfer
 * @param epoch the children's
 * @param range covers the positions that came from that log
 * @param owners whose watermarks are missing; or empty, if anyone's may be
 */
public record Transfer(long parent, int topic, long epoch, Range range, List<Integer> owners) {
  /** Whether it has been fetched, but for the watermarks of some owners that had no room. */
  public boolean isPartlyDone() {
    return !owners.isEmpty();
  }

  boolean concerns(int owner, long start, long end) {
    return range.start() < end
        && start < range.end()
        && (owners.isEmpty() || owners.contains(owner));
  }

  Transfer widenedBy(Transfer other) {
    long start = Math.min(range.start(), other.range.start());
    long end = Math.max(range.end(), other.range.end());
    return new Transfer(parent, topic, epoch, new Range(start, end), owners);
  }

  Transfer onlyFor(List<Integer> missing) {
    return new Transfer(parent, topic, epoch, range, missing);
  }
}
