package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Pledge;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The {@linkplain Pledge pledges} that a replica holds for others. They are only in memory, where
 * no old copy of a disk can bring one back. To forget one is always safe.
 */
final class HeldPledges {
  private final RandomGenerator random;
  private final Map<ReplicaId, Pledge> byPledger = new TreeMap<>();

  /** A pledge must echo one of these, so that none is taken after its pledger thinks it gone. */
  private final Map<ReplicaId, Long> tickets = new TreeMap<>();

  HeldPledges(RandomGenerator random) {
    this.random = random;
  }

  LogMessage.Offer offer(ReplicaId pledger, ReplicaId absent) {
    Pledge held = byPledger.get(pledger);
    return new LogMessage.Offer(
        absent,
        tickets.computeIfAbsent(pledger, _ -> random.nextLong()),
        held != null && held.against().equals(absent));
  }

  void take(long ticket, Pledge pledge) {
    if (tickets.remove(pledge.from(), ticket)) {
      byPledger.put(pledge.from(), pledge);
    }
  }

  /** For a testimony. No pledge that the asker sent before it will be taken. */
  List<Pledge> showTo(ReplicaId asker) {
    tickets.remove(asker);
    return List.copyOf(byPledger.values());
  }

  /** Forgets what these have pledged, and whatever they have yet to deliver. */
  void forgetFrom(Predicate<ReplicaId> pledgers) {
    byPledger.keySet().removeIf(pledgers);
    tickets.keySet().removeIf(pledgers);
  }

  void forgetIf(Predicate<Pledge> useless) {
    byPledger.values().removeIf(useless);
  }
}
