package dev.braid.broker.cluster;

import dev.braid.log.Arbitration;
import dev.braid.log.Epochs;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The part of the directory that holds each log's {@link Arbitration}. */
public final class Arbitrations {
  private final Map<Integer, Arbitration> byLog = new TreeMap<>();

  public Arbitration of(int log) {
    return byLog.containsKey(log) ? byLog.get(log) : Arbitration.none(log);
  }

  public List<Arbitration> all() {
    return List.copyOf(byLog.values());
  }

  void restore(List<Arbitration> all) {
    byLog.clear();
    all.forEach(it -> byLog.put(it.log(), it));
  }

  boolean isNews(Change.PledgesAnnulled change) {
    return change.version() >= of(change.log()).annulledAt();
  }

  boolean isNews(Change.EpochTaken change) {
    Epochs.Latest taken = change.taken();
    return Epochs.isAbove(taken.epoch(), of(change.log()).epochOf(taken.replica()));
  }

  void annul(int log, long version) {
    byLog.put(log, new Arbitration(log, version, of(log).epochs()));
  }

  /** It forgets the epochs of replicas that the log no longer has. */
  void record(Change.EpochTaken change, List<ReplicaId> replicas) {
    Arbitration old = of(change.log());
    Epochs epochs = new Epochs();
    old.epochs().forEach(it -> epochs.advance(it.replica(), it.epoch()));
    epochs.retain(replicas::contains);
    epochs.advance(change.taken().replica(), change.taken().epoch());
    byLog.put(change.log(), new Arbitration(change.log(), old.annulledAt(), epochs.all()));
  }
}
