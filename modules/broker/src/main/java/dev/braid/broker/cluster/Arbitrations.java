package dev.braid.broker.cluster;

import dev.braid.log.Arbitration;
import dev.braid.protocol.model.LogInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The part of the metadata that holds each log's {@link Arbitration}. */
public final class Arbitrations {
  private final Map<Integer, Arbitration> byLog = new TreeMap<>();

  public Arbitration of(int log) {
    return byLog.containsKey(log) ? byLog.get(log) : Arbitration.none(log);
  }

  public List<Arbitration> all() {
    return List.copyOf(byLog.values());
  }

  /** The changes that would release every pledge. */
  public List<Change> releasesOfAll() {
    List<Change> changes = new ArrayList<>();
    for (Arbitration log : byLog.values()) {
      for (Arbitration.Pledge it : log.pledges()) {
        var release = new Arbitration.Release(it.from(), it.bond().serial());
        changes.add(new Change.Arbitrated(log.log(), release));
      }
    }
    return changes;
  }

  void restore(List<Arbitration> all) {
    byLog.clear();
    all.forEach(it -> byLog.put(it.log(), it));
  }

  boolean isNews(LogInfo log, Arbitration.Request request) {
    return of(log.id()).isNews(request, log.voters());
  }

  void apply(LogInfo log, Arbitration.Request request) {
    byLog.put(log.id(), of(log.id()).after(request, log.voters()));
  }
}
