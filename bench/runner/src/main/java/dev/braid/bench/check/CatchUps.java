package dev.braid.bench.check;

import dev.braid.bench.history.History;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When each paused or late group caught up in each lane. It has caught up at the first moment,
 * after it has done so in the lane's parents, by which it has been given everything that was sent
 * to the lane over 50 ms earlier. That takes a pass over the whole history, before the check.
 */
public final class CatchUps {
  /** How long after catching up a group's deliveries are still excused. */
  static final long GRACE = Time.SECOND;

  private static final long TICK = 10 * Time.MILLISECOND;

  /** For each tick in which a lane was sent messages, when a group was given the last of them. */
  record Deliveries(int group, long lane, TreeMap<Long, Long> latestByTick) {}

  /** What some shards show, in the form in which it travels. */
  public record Part(List<Deliveries> deliveries) {}

  private record BacklogLane(int backlog, long lane) {}

  private final Map<Tally.GroupLane, Deliveries> deliveries = new HashMap<>();
  private final Map<BacklogLane, Long> caughtUpAt = new HashMap<>();

  private CatchUps() {}

  public CatchUps(Timeline timeline, List<Part> parts) {
    parts.forEach(this::add);
    Map<Long, Lane> lanes = timeline.lineage().byId();
    for (Backlog backlog : Backlog.of(timeline.workload())) {
      lanes.values().forEach(lane -> find(backlog, lane, lanes));
    }
  }

  static Part merge(List<Part> parts) {
    CatchUps all = new CatchUps();
    parts.forEach(all::add);
    return all.part();
  }

  /** Surveys one shard, given as the pieces that the run's machines hold of it. */
  static Part survey(Timeline timeline, List<byte[]> shard) {
    Map<Long, Long> scheduled = new HashMap<>();
    List<Sighting> sightings = new ArrayList<>();
    shard.forEach(
        piece ->
            History.read(
                piece, send -> scheduled.put(send.serial(), send.scheduled()), sightings::add));
    CatchUps found = new CatchUps();
    for (int group :
        Backlog.of(timeline.workload()).stream().map(Backlog::group).distinct().toList()) {
      Map<Long, Sighting> first = new HashMap<>();
      sightings.stream()
          .filter(seen -> seen.group() == group && scheduled.containsKey(seen.serial()))
          .forEach(
              seen ->
                  first.merge(
                      seen.serial(), seen, (one, other) -> other.at() < one.at() ? other : one));
      first.forEach(
          (serial, seen) ->
              found
                  .ticksOf(group, seen.lane())
                  .merge(Math.floorDiv(scheduled.get(serial), TICK), seen.at(), Math::max));
    }
    return found.part();
  }

  private Part part() {
    return new Part(List.copyOf(deliveries.values()));
  }

  private void add(Part part) {
    for (Deliveries some : part.deliveries()) {
      Map<Long, Long> known = ticksOf(some.group(), some.lane());
      some.latestByTick().forEach((tick, at) -> known.merge(tick, at, Math::max));
    }
  }

  private NavigableMap<Long, Long> ticksOf(int group, long lane) {
    return deliveries
        .computeIfAbsent(
            new Tally.GroupLane(group, lane), _ -> new Deliveries(group, lane, new TreeMap<>()))
        .latestByTick();
  }

  private long find(Backlog backlog, Lane lane, Map<Long, Lane> lanes) {
    BacklogLane key = new BacklogLane(backlog.index(), lane.id());
    // Storing a value first ends the recursion even in a lineage that is wrong, and has a cycle.
    if (caughtUpAt.putIfAbsent(key, backlog.until()) != null) {
      return caughtUpAt.get(key);
    }
    long moment = backlog.until();
    for (long parent : lane.parents()) {
      moment =
          lanes.containsKey(parent)
              ? Math.max(moment, find(backlog, lanes.get(parent), lanes))
              : moment;
    }
    for (Map.Entry<Long, Long> tick : ticksOf(backlog.group(), lane.id()).entrySet()) {
      long sent = tick.getKey() * TICK;
      if (sent >= backlog.until() && sent + Latencies.QUIET_LIMIT > moment) {
        break;
      }
      moment = Math.max(moment, tick.getValue());
    }
    caughtUpAt.put(key, moment);
    return moment;
  }

  /** Deliveries from the lane of messages that were sent before this are excused. */
  long excusedUntil(Backlog backlog, long lane) {
    return caughtUpAt.getOrDefault(new BacklogLane(backlog.index(), lane), backlog.until()) + GRACE;
  }

  /** The same, for the lane that caught up last. */
  public long excusedUntil(Backlog backlog) {
    return caughtUpAt.entrySet().stream()
            .filter(entry -> entry.getKey().backlog() == backlog.index())
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(backlog.until())
        + GRACE;
  }
}
