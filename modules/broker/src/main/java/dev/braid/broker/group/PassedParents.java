package dev.braid.broker.group;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Hold;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The unfinished parents of one delivery. It may go on beside them only while its group passes, and
 * while all that is left of them is stuck.
 */
final class PassedParents {
  private static final long WORD_NANOS = 2 * ParentGate.ASK_SELDOM_NANOS;

  private final LeaderContext context;

  /**
   * When each parent last said that it has only stuck slices left, unless it has since denied it.
   */
  private final Map<Long, Long> stuckAt = new HashMap<>();

  private Map<Long, List<Range>> held = Map.of();
  private List<Long> watched = List.of();
  private boolean passes;

  PassedParents(LeaderContext context) {
    this.context = context;
  }

  /**
   * A hold of several positions hides sound messages, which come first once they can be handled.
   */
  static boolean mustWatch(LeaderContext context, List<Range> held) {
    return context.node().format().get() >= Hold.SHARED_FORMAT
        && held.stream().anyMatch(it -> it.width() > 1);
  }

  void sync(Cursor cursor) {
    if (cursor.holds().isEmpty() && held.isEmpty()) {
      return;
    }
    held =
        cursor.holds().stream()
            .collect(groupingBy(Hold::parent, TreeMap::new, mapping(Hold::range, toList())));
    watched = held.keySet().stream().filter(it -> mustWatch(context, held.get(it))).toList();
    passes =
        context.lanes().catalog().group(cursor.group()).filter(GroupInfo::passesStuck).isPresent();
  }

  /** The ranges that are held, by parent. */
  Map<Long, List<Range>> held() {
    return held;
  }

  void onAnswer(long parent, boolean onlyStuck) {
    if (onlyStuck) {
      stuckAt.put(parent, context.nanos());
    } else {
      stuckAt.remove(parent);
    }
  }

  boolean isAnyWatched() {
    return !watched.isEmpty();
  }

  boolean mayHaveSoundMessages() {
    for (Long parent : watched) {
      if (!stuckAt.containsKey(parent) || context.nanos() - stuckAt.get(parent) > WORD_NANOS) {
        return true;
      }
    }
    return false;
  }

  boolean comeFirst() {
    return !held.isEmpty() && (!passes || mayHaveSoundMessages());
  }
}
