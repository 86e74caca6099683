package dev.braid.broker.cluster;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/** A directory's last changes, for copies that are a little behind. Others get the whole of it. */
final class RecentChanges {
  private static final int MOST_CHANGES = 4_096;

  /** One change may list thousands of lanes. This many are about 6 MB of heap, and 2 in a frame. */
  private static final int MOST_LANES = 32_768;

  private final ArrayDeque<Change> changes = new ArrayDeque<>();
  private long lanes;

  void add(Change change) {
    changes.add(change);
    lanes += lanesIn(change);
    while (changes.size() > MOST_CHANGES || lanes > MOST_LANES) {
      lanes -= lanesIn(changes.remove());
    }
  }

  private static int lanesIn(Change change) {
    return switch (change) {
      case Change.TopicCreated it -> it.topic().startingLanes();
      case Change.TopicChanged it -> it.lanes().size();
      case Change.LanesSealed it -> it.seal().parents().size() + it.seal().children().size();
      default -> 0;
    };
  }

  /** Empty if it no longer holds so many. */
  Optional<List<Change>> last(long count) {
    return count > changes.size()
        ? Optional.empty()
        : Optional.of(changes.reversed().stream().limit(count).toList().reversed());
  }

  void clear() {
    changes.clear();
    lanes = 0;
  }
}
