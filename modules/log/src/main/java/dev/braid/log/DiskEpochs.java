package dev.braid.log;

import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * For each replica of a log, how often it has rejoined after losing its data. Its peers record a
 * new epoch before it takes part, and its own disk once it has caught up. So a disk whose own epoch
 * is below its peers' record has been superseded: another disk may have acknowledged entries as
 * that replica.
 */
public record DiskEpochs(List<Epoch> epochs) {
  public static final DiskEpochs NONE = new DiskEpochs(List.of());

  public record Epoch(ReplicaId replica, int number) {}

  public static DiskEpochs of(ReplicaId replica, int number) {
    return number == 0 ? NONE : new DiskEpochs(List.of(new Epoch(replica, number)));
  }

  /** Returns the replica's epoch, or 0 if none has been recorded. */
  public int get(ReplicaId replica) {
    return epochs.stream().filter(it -> it.replica.equals(replica)).mapToInt(Epoch::number).sum();
  }

  /** The higher epoch of each replica. */
  public DiskEpochs merge(DiskEpochs other) {
    Map<ReplicaId, Integer> highest = new TreeMap<>();
    Stream.concat(epochs.stream(), other.epochs.stream())
        .forEach(it -> highest.merge(it.replica, it.number, Math::max));
    return new DiskEpochs(
        highest.entrySet().stream().map(it -> new Epoch(it.getKey(), it.getValue())).toList());
  }

  public DiskEpochs retain(Predicate<ReplicaId> keep) {
    return new DiskEpochs(epochs.stream().filter(it -> keep.test(it.replica)).toList());
  }
}
