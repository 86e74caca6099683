package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What leaders have lately said of messages whose workers have gone, so that no status keeps the
 * news alive. A leader repeats it for as long as it holds.
 */
final class Casualties {
  static final long REPEAT_NANOS = Clock.SECOND;

  /** Far longer than an election. */
  private static final long KEEP_NANOS = 10 * REPEAT_NANOS;

  /** As a {@link PeerMessage.Hung}'s worker: some that have been replaced, or were killed. */
  static final long UNNAMED = 0;

  record News(PeerMessage.Hung hung, long at) {}

  private record Subject(int group, long lane, long position, long worker) {}

  private final Map<Subject, News> news = new LinkedHashMap<>();

  void add(PeerMessage.Hung it, long now) {
    news.put(
        new Subject(it.group().id(), it.lane(), it.position(), it.worker()), new News(it, now));
  }

  void tick(long now) {
    if (!news.isEmpty()) {
      news.values().removeIf(it -> now - it.at > KEEP_NANOS);
    }
  }

  List<News> all() {
    return List.copyOf(news.values());
  }
}
