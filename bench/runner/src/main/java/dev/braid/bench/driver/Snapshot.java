package dev.braid.bench.driver;

import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Span;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A cluster at one moment.
 *
 * @param lineage what retention has left of it, with seals timed in nanoseconds since 1970
 * @param logs those that carry lanes
 * @param activity by lane, for those whose leader answered
 * @param whole whether every node answered, and every replica is in step
 */
public record Snapshot(
    Lineage lineage,
    Map<Integer, Node> nodes,
    Map<Integer, Log> logs,
    int controller,
    Map<Long, Activity> activity,
    boolean whole) {
  public static final int NO_NODE = 0;

  public record Node(String zone, boolean answered) {}

  public record Log(int leader, List<Integer> replicas) {}

  /** {@code undrained} if it is open, or some group has yet to finish it. Workers go by name. */
  public record Activity(double rate, boolean undrained, boolean unread, Set<String> workers) {
    private static final Activity UNKNOWN = new Activity(0, false, true, Set.of());
  }

  public Activity activityOf(Lane lane) {
    return activity.getOrDefault(lane.id(), Activity.UNKNOWN);
  }

  /** Whether the cluster itself says that some group has more to read, or cannot say. */
  public boolean hasUnread() {
    return lineage.open().stream().anyMatch(lane -> activityOf(lane).unread())
        || activity.values().stream().anyMatch(Activity::unread);
  }

  public boolean hasAnswered(int node) {
    return nodes.containsKey(node) && nodes.get(node).answered();
  }

  public Log log(int id) {
    return logs.getOrDefault(id, new Log(NO_NODE, List.of()));
  }

  /** How many copies each message has. A log that is changing members has one more. */
  public int replicas() {
    return logs.values().stream().mapToInt(log -> log.replicas().size()).min().orElse(1);
  }

  public int leaderOf(Lane lane) {
    return log(lane.log()).leader();
  }

  public Optional<Lane> busiestLaneOf(String key) {
    return lineage.open().stream()
        .filter(lane -> lane.range().overlaps(Span.ofKey(key)))
        .max(Comparator.comparingDouble(lane -> activityOf(lane).rate()));
  }
}
