package dev.braid.bench.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every lane and seal that was seen during a run.
 *
 * @param seals oldest first
 */
public record Lineage(List<Lane> lanes, List<Seal> seals) {

  /** A lane, or a Kafka partition. {@code depth} counts the splits above it. */
  public record Lane(long id, Span range, int log, int depth, List<Long> parents) {}

  /** The end of some lanes, and the start of others. */
  public record Seal(List<Long> parents, List<Long> children, String reason, long at) {
    public boolean isSplit() {
      return children.size() > parents.size();
    }

    public boolean isMerge() {
      return children.size() < parents.size();
    }
  }

  /** The starting lanes, in range order. */
  public List<Lane> roots() {
    return inRangeOrder(lanes.stream().filter(lane -> lane.parents().isEmpty()));
  }

  /** The lanes that no seal has ended, in range order. */
  public List<Lane> open() {
    Set<Long> sealed =
        seals.stream().flatMap(seal -> seal.parents().stream()).collect(Collectors.toSet());
    return inRangeOrder(lanes.stream().filter(lane -> !sealed.contains(lane.id())));
  }

  public Map<Long, Lane> byId() {
    return lanes.stream().collect(Collectors.toMap(Lane::id, lane -> lane, (first, _) -> first));
  }

  private static List<Lane> inRangeOrder(Stream<Lane> lanes) {
    return lanes.sorted(Comparator.comparingLong(lane -> lane.range().start())).toList();
  }
}
