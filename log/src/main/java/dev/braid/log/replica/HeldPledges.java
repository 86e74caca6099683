package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Pledge;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The {@linkplain Pledge pledges} that a replica holds for others. They are only in memory, where
 * no old copy of a disk can bring one back. To forget one is always safe.
 */
final class HeldPledges {
  private static final long RENEW_NANOS = Clock.SECOND;

  /** A pledge must echo one, so that none is taken after its pledger thinks it gone. */
  private record Ticket(long number, long drawnAt) {}

  private record Held(Pledge pledge, long offeredAt) {}

  private final ReplicaContext context;
  private final Map<ReplicaId, Held> byPledger = new TreeMap<>();
  private final Map<ReplicaId, Ticket> tickets = new TreeMap<>();

  /** Differs from that of any other start of this replica, and from 0. */
  final long process;

  /** Whether they lapse, and so must be renewed. */
  boolean leased = true;

  HeldPledges(ReplicaContext context) {
    this.context = context;
    this.process = context.host().random().nextLong() | 1;
  }

  LogMessage.Offer offer(ReplicaId pledger, ReplicaId absent) {
    Held held = byPledger.get(pledger);
    Ticket ticket =
        tickets.computeIfAbsent(
            pledger, _ -> new Ticket(context.host().random().nextLong(), context.nanos()));
    boolean holding =
        held != null && held.pledge.against().equals(absent) && !isOlder(held, RENEW_NANOS);
    return new LogMessage.Offer(absent, process, ticket.number, holding);
  }

  private boolean isOlder(Held held, long nanos) {
    return leased && context.nanos() - held.offeredAt > nanos;
  }

  /** Says whether it was taken. */
  boolean take(long number, Pledge pledge) {
    Ticket ticket = tickets.get(pledge.from());
    if (ticket == null || ticket.number != number) {
      return false;
    }
    tickets.remove(pledge.from());
    byPledger.put(pledge.from(), new Held(pledge, ticket.drawnAt));
    return true;
  }

  /** For a testimony. No pledge that the asker sent before it will be taken. */
  Pledge.Held showTo(ReplicaId asker) {
    tickets.remove(asker);
    byPledger.values().removeIf(it -> isOlder(it, Pledge.LEASE_NANOS));
    return new Pledge.Held(process, byPledger.values().stream().map(Held::pledge).toList());
  }

  /** Forgets what these have pledged, and whatever they have yet to deliver. */
  void forgetFrom(Predicate<ReplicaId> pledgers) {
    byPledger.keySet().removeIf(pledgers);
    tickets.keySet().removeIf(pledgers);
  }

  void forgetIf(Predicate<Pledge> useless) {
    byPledger.values().removeIf(it -> useless.test(it.pledge));
  }
}
