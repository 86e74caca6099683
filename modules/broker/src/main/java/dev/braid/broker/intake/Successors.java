package dev.braid.broker.intake;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Works out, for a refusal, where the positions of a lane that has ended go now. */
final class Successors {
  /** Thousands of producers are refused at once, and can share an answer this fresh. */
  private static final long FRESH_NANOS = 20 * Clock.MILLISECOND;

  /** Beyond this many steps through lineage, the producer is left to find the rest. */
  private static final int MAX_STEPS = 64;

  private static final long TOGETHER_MILLIS = 1_000;
  private static final int MAX_COMPANIONS = 64;

  /** Lanes that left a log together, and where they went. */
  record Companions(List<Lane> lanes, Routes successors) {}

  private final LeaderContext context;
  private final Map<Long, Routes> recent = new HashMap<>();
  private final Map<Long, Optional<Companions>> companions = new HashMap<>();
  private final Map<Long, Reply.Moved> merges = new HashMap<>();
  private final Map<Long, Routes> families = new HashMap<>();
  private long staleAt;

  Successors(LeaderContext context) {
    this.context = context;
  }

  /** Skips the generations that this node knows to be sealed. */
  Routes of(Lane sealed) {
    expire();
    return recent.computeIfAbsent(sealed.id(), id -> routesTo(find(sealed.info())));
  }

  /** A retired lane's range is forgotten, but it lay within that of its starting lane. */
  Routes ofRetired(int topic, long position) {
    expire();
    Collection<LaneInfo> lanes = context.metadata().lineage().openLanesAround(topic, position);
    return families.computeIfAbsent(
        lanes.iterator().next().id(),
        _ ->
            routesTo(
                lanes.stream()
                    .map(it -> new Routes.ToLane(it.id(), it.epoch(), it.range()))
                    .toList()));
  }

  private void expire() {
    if (context.nanos() >= staleAt) {
      recent.clear();
      families.clear();
      companions.clear();
      merges.clear();
      staleAt = context.nanos() + FRESH_NANOS;
    }
  }

  /**
   * The other lanes that moved when this one did. Naming them saves a producer one refusal for
   * each, and a refusal costs an overloaded log about as much as a save.
   */
  Optional<Companions> companionsOf(Lane sealed) {
    expire();
    return hasMoved(sealed)
        ? companions.computeIfAbsent(sealed.id(), _ -> findCompanions(sealed))
        : Optional.empty();
  }

  /** Names all the parents of this lane's merge, so that a producer need not try each in turn. */
  Reply.Moved mergeOf(Lane sealed) {
    expire();
    Seal seal = sealed.seal().orElseThrow();
    return merges.computeIfAbsent(
        sealed.id(),
        _ ->
            new Reply.Moved(
                seal.parents().stream()
                    .map(lane -> new Reply.Moved.Ended(lane, Reply.Moved.Ended.UNSETTLED, 0))
                    .toList(),
                0,
                routesTo(find(seal.children().getFirst()))));
  }

  private Optional<Companions> findCompanions(Lane moved) {
    List<Lane> lanes =
        context.lanes().all().stream()
            .filter(lane -> lane != moved && lane.info().topic() == moved.info().topic())
            .filter(
                lane ->
                    hasMoved(lane) && Math.abs(sealedAt(lane) - sealedAt(moved)) < TOGETHER_MILLIS)
            .limit(MAX_COMPANIONS)
            .toList();
    Routes routes = routesTo(lanes.stream().flatMap(lane -> find(lane.info()).stream()).toList());
    return lanes.isEmpty() ? Optional.empty() : Optional.of(new Companions(lanes, routes));
  }

  private static boolean hasMoved(Lane lane) {
    return lane.seal().filter(seal -> seal.kind() == Seal.Kind.MOVE).isPresent();
  }

  private static long sealedAt(Lane lane) {
    return lane.seal().orElseThrow().timeMillis();
  }

  private List<Routes.ToLane> find(LaneInfo sealed) {
    List<Routes.ToLane> found = new ArrayList<>();
    ArrayDeque<Routes.ToLane> todo =
        new ArrayDeque<>(List.of(new Routes.ToLane(sealed.id(), sealed.epoch(), sealed.range())));
    for (int steps = 0; !todo.isEmpty(); steps++) {
      Routes.ToLane next = todo.pop();
      Optional<Seal> seal =
          context
              .lanes()
              .find(next.lane())
              .flatMap(Lane::seal)
              .or(() -> context.metadata().lineage().sealOf(next.lane()));
      if (seal.isEmpty() || steps > MAX_STEPS || !covers(seal.get(), next.range())) {
        found.add(next);
        continue;
      }
      for (LaneInfo child : seal.get().children().reversed()) {
        if (child.range().overlaps(next.range())) {
          todo.push(
              new Routes.ToLane(child.id(), child.epoch(), child.range().intersect(next.range())));
        }
      }
    }
    return found;
  }

  /** It does not if a rollback has given the ID of its parent to two lanes. */
  private static boolean covers(Seal seal, Range range) {
    return seal.children().getFirst().range().start() <= range.start()
        && range.end() <= seal.children().getLast().range().end();
  }

  private Routes routesTo(List<Routes.ToLane> lanes) {
    List<Routes.ToLog> logs =
        lanes.stream().map(lane -> Ids.logOf(lane.lane())).distinct().map(this::routeTo).toList();
    return context.metadata().routing().to(lanes, logs);
  }

  private Routes.ToLog routeTo(int log) {
    return log == context.log()
        ? new Routes.ToLog(
            log,
            context.number(),
            context.node().id(),
            context.replica().voters().stream().map(ReplicaId::node).toList())
        : context
            .metadata()
            .routing()
            .toLog(log)
            .orElse(new Routes.ToLog(log, 0, Ids.NO_NODE, List.of(context.node().id())));
  }
}
