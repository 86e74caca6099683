package dev.braid.bench.run;

import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Lineage.Seal;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.load.RunClock;
import dev.braid.protocol.model.NodeReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Keeps looking at the cluster, and remembers the lineage that retention will take away. */
final class Observer implements AutoCloseable {
  private static final long EVERY = 250 * Time.MILLISECOND;

  /** A look asks every node, so a larger cluster than this is looked at less often. */
  private static final int NODES_PER_LOOK = 50;

  private final Control control;
  private final Map<Long, Lane> lanes = new LinkedHashMap<>();
  private final Map<List<List<Long>>, Seal> seals = new LinkedHashMap<>();
  private final Set<Span> neighbours = new HashSet<>();
  private final List<Timeline.Rise> traces = new ArrayList<>();
  private Map<String, Long> counts = Map.of();
  private long countedAt = System.nanoTime();
  private volatile List<Span> hotKeys = List.of();
  private volatile Snapshot latest;
  private volatile boolean closed;

  Observer(Control control) {
    this.control = control;
    note(control.observe());
    Thread.ofPlatform()
        .name("observer")
        .daemon()
        .start(
            () -> {
              while (!closed) {
                Time.sleep(EVERY * Math.ceilDiv(latest.nodes().size(), NODES_PER_LOOK));
                var _ = look();
              }
            });
  }

  void watch(List<String> keys) {
    hotKeys = keys.stream().map(Span::ofKey).toList();
  }

  /** A fresh snapshot, or none if the cluster does not answer. */
  Optional<Snapshot> look() {
    Snapshot snapshot;
    try {
      snapshot = control.observe();
    } catch (RuntimeException downForNow) {
      return Optional.empty();
    }
    note(snapshot);
    return Optional.of(snapshot);
  }

  private synchronized void note(Snapshot snapshot) {
    latest = snapshot;
    noteTraces();
    snapshot.lineage().lanes().forEach(lane -> lanes.putIfAbsent(lane.id(), lane));
    long now = System.currentTimeMillis() * Time.MILLISECOND;
    for (Seal seal : snapshot.lineage().seals()) {
      // A leader whose clock is ahead must not move its seals out of the run.
      seals.computeIfAbsent(
          List.of(seal.parents(), seal.children()),
          _ -> new Seal(seal.parents(), seal.children(), seal.reason(), Math.min(seal.at(), now)));
    }
    List<Lane> open = snapshot.lineage().open();
    Set<Integer> brokers = new HashSet<>();
    Set<String> workers = new HashSet<>();
    for (Lane lane : open) {
      if (!lane.parents().isEmpty() && hotKeys.stream().anyMatch(lane.range()::overlaps)) {
        brokers.add(snapshot.leaderOf(lane));
        workers.addAll(snapshot.activityOf(lane).workers());
      }
    }
    for (Lane lane : open) {
      if (brokers.contains(snapshot.leaderOf(lane))
          || !Collections.disjoint(workers, snapshot.activityOf(lane).workers())) {
        neighbours.add(lane.range());
      }
    }
  }

  private void noteTraces() {
    Map<String, Long> before = counts;
    long from = countedAt;
    counts = new HashMap<>(control.counts());
    counts.keySet().removeIf(name -> !name.startsWith(NodeReport.Count.TRACES));
    countedAt = System.nanoTime();
    traces.add(new Timeline.Rise(from, countedAt, Conductor.increase(before, counts)));
  }

  /** Timed by the run's clock. */
  synchronized List<Timeline.Rise> traces(RunClock clock) {
    long origin = clock.origin();
    return traces.stream()
        .map(it -> new Timeline.Rise(it.from() - origin, it.to() - origin, it.counts()))
        .toList();
  }

  Snapshot latest() {
    return latest;
  }

  synchronized Set<Span> neighbours() {
    return Set.copyOf(neighbours);
  }

  /** All that was ever seen, with seals timed by the run's clock. */
  synchronized Lineage lineage(RunClock clock) {
    long origin = System.currentTimeMillis() * Time.MILLISECOND - clock.now();
    return new Lineage(
        List.copyOf(lanes.values()),
        seals.values().stream()
            .map(
                seal ->
                    new Seal(seal.parents(), seal.children(), seal.reason(), seal.at() - origin))
            .sorted(Comparator.comparingLong(Seal::at))
            .toList());
  }

  @Override
  public void close() {
    closed = true;
  }
}
