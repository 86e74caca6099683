package dev.braid.log;

import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The latest epoch of each of a log's replicas, as one of them knows it. A replica takes a new
 * epoch each time that it joins. Its own disk records that first, and its witnesses before it takes
 * part. So a disk whose epoch is behind a witness's record has been superseded: another disk, or
 * another copy of this one, may have acknowledged entries as that replica ({@code
 * testing/models/rejoin.pml}).
 *
 * <p>An epoch is a count, and then 32 random bits that keep apart two disks with the same count.
 */
public final class Epochs {
  public record Latest(ReplicaId replica, long epoch) {}

  private final Map<ReplicaId, Long> latest = new TreeMap<>();

  public static long above(long epoch, RandomGenerator random) {
    return (count(epoch) + 1) << 32 | Integer.toUnsignedLong(random.nextInt());
  }

  /** Of two epochs with one count, each supersedes the other. */
  public static boolean supersedes(long recorded, long epoch) {
    return recorded != epoch && count(recorded) >= count(epoch);
  }

  public static boolean isAbove(long epoch, long other) {
    return count(epoch) > count(other);
  }

  public static boolean follows(long epoch, long other) {
    return count(epoch) == count(other) + 1;
  }

  /** 0 if it is not among them. */
  public static long find(ReplicaId replica, List<Latest> among) {
    return among.stream()
        .filter(it -> it.replica().equals(replica))
        .mapToLong(Latest::epoch)
        .max()
        .orElse(0);
  }

  private static long count(long epoch) {
    return epoch >>> 32;
  }

  /** 0 if none is known. */
  public long of(ReplicaId replica) {
    return latest.getOrDefault(replica, 0L);
  }

  public boolean isSuperseded(ReplicaId replica, long epoch) {
    return supersedes(of(replica), epoch);
  }

  /** Records an epoch if its count is higher than that of the record, and says whether it was. */
  public boolean advance(ReplicaId replica, long epoch) {
    boolean higher = isAbove(epoch, of(replica));
    if (higher) {
      latest.put(replica, epoch);
    }
    return higher;
  }

  /** The same, but it also replaces a record with the same count. */
  public boolean correct(ReplicaId replica, long epoch) {
    boolean later = supersedes(epoch, of(replica));
    if (later) {
      latest.put(replica, epoch);
    }
    return later;
  }

  public void retain(Predicate<ReplicaId> keep) {
    latest.keySet().removeIf(keep.negate());
  }

  public List<Latest> all() {
    return latest.entrySet().stream().map(it -> new Latest(it.getKey(), it.getValue())).toList();
  }
}
