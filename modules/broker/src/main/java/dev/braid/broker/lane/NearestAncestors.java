package dev.braid.broker.lane;

import dev.braid.protocol.model.LaneExtent.Earlier;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.List;

/** Works on lists that give, for each position, the nearest ancestor that had messages. */
final class NearestAncestors {
  private static final int EXACT_FORMAT = 6;

  private NearestAncestors() {}

  /**
   * What a lane with no message passes on. Outside its own range those may have had heirs with
   * messages, which are nearer.
   */
  static List<Earlier> within(Range range, List<Earlier> ancestors, int format) {
    return format < EXACT_FORMAT
        ? ancestors
        : ancestors.stream()
            .filter(it -> it.range().overlaps(range))
            .map(it -> new Earlier(it.lane(), it.range().intersect(range), it.end(), it.stamp()))
            .toList();
  }

  /** One ancestor's adjoining parts become one, so that splits and merges lengthen no list. */
  static List<Earlier> joined(List<Earlier> first, List<Earlier> second) {
    List<Earlier> all = new ArrayList<>(first);
    all.addAll(second);
    for (int kept = 0; kept < all.size(); kept++) {
      for (int other = kept + 1; other < all.size(); other++) {
        if (adjoin(all.get(kept), all.get(other))) {
          all.set(kept, union(all.get(kept), all.remove(other)));
          other = kept; // It may now adjoin one that it has passed.
        }
      }
    }
    return List.copyOf(all);
  }

  private static boolean adjoin(Earlier one, Earlier other) {
    return one.lane() == other.lane()
        && one.end() == other.end()
        && one.stamp() == other.stamp()
        && one.range().start() <= other.range().end()
        && other.range().start() <= one.range().end();
  }

  private static Earlier union(Earlier one, Earlier other) {
    long start = Math.min(one.range().start(), other.range().start());
    long end = Math.max(one.range().end(), other.range().end());
    return new Earlier(one.lane(), new Range(start, end), one.end(), one.stamp());
  }
}
