package dev.braid.bench.run;

import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline.Outage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Works out when the faults left a log with no majority. A restarted replica does not count until
 * it could have heard from both others. The brokers are not asked, or a bug could excuse itself.
 */
final class Majorities {
  /** A node is here once for each fault that it suffers. */
  private final List<Integer> felled = new ArrayList<>();

  /** The same, and those that are still starting. */
  private final List<Integer> down = new ArrayList<>();

  /** For each node that has restarted, those that it has had no chance to hear from since. */
  private final Map<Integer, Set<Integer>> unheard = new TreeMap<>();

  private final List<Outage> outages = new ArrayList<>();
  private long now = Long.MIN_VALUE;

  synchronized void onDown(List<Integer> nodes, Map<Integer, Snapshot.Log> logs, long at) {
    felled.addAll(nodes);
    down.addAll(nodes);
    review(logs, at);
  }

  /** A restart has begun. {@link #onUp} follows. */
  synchronized void onLaunched(List<Integer> nodes, Map<Integer, Snapshot.Log> logs, long at) {
    nodes.forEach(felled::remove);
    review(logs, at);
  }

  synchronized void onUp(
      List<Integer> nodes, boolean restarted, Map<Integer, Snapshot.Log> logs, long at) {
    nodes.forEach(down::remove);
    if (restarted) {
      nodes.forEach(node -> unheard.put(node, new HashSet<>(down)));
    } else {
      nodes.forEach(felled::remove);
    }
    unheard.forEach(
        (node, others) -> others.removeIf(other -> !down.contains(node) && !down.contains(other)));
    review(logs, at);
  }

  private void review(Map<Integer, Snapshot.Log> logs, long at) {
    now = Math.max(now, at); // Faults are reported by several threads.
    if (!outages.isEmpty() && outages.getLast().time().end() == Time.NEVER) {
      outages.add(outages.removeLast().endedAt(now));
    }
    Set<Integer> stopped = new TreeSet<>();
    Set<Integer> felledLogs = new TreeSet<>();
    Set<Integer> waiting = new TreeSet<>();
    logs.forEach(
        (id, log) -> {
          List<Integer> absent = log.replicas().stream().filter(it -> isAbsent(it, log)).toList();
          if (2 * absent.size() > log.replicas().size()) {
            stopped.add(id);
            absent.stream().filter(node -> !down.contains(node)).forEach(waiting::add);
          }
          if (2 * absent.stream().filter(felled::contains).count() > log.replicas().size()) {
            felledLogs.add(id);
          }
        });
    if (!stopped.isEmpty()) {
      outages.add(
          new Outage(new Span(now, Time.NEVER), stopped, felledLogs, new TreeSet<>(down), waiting));
    }
  }

  private boolean isAbsent(int node, Snapshot.Log log) {
    return down.contains(node)
        || !Collections.disjoint(unheard.getOrDefault(node, Set.of()), log.replicas());
  }

  synchronized List<Outage> outages() {
    return List.copyOf(outages);
  }
}
