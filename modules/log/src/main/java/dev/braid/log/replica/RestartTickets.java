package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.RestartTicket;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica that stopped cleanly rejoin after hearing from just one peer ({@code ticket.pml}).
 *
 * <p>As the replica stops, it gets a random ticket from that peer, the holder, and stores it as its
 * last write. The holder keeps the ticket in memory for a short lease, and confirms it only to the
 * first restart check that asks. Every other way to rejoin needs the holder's answer, or waits out
 * the lease. So a confirmed ticket proves that no disk has acted as this replica since, and a
 * backup's copy of it is worthless.
 */
final class RestartTickets {
  private static final long LEASE_NANOS = 30 * Clock.SECOND;

  /** The lease as this replica counts it, since the holder's clock may run slower. */
  private static final long WAIT_NANOS = LEASE_NANOS + LEASE_NANOS / 8;

  /** A ticket that this replica holds, and the nonce of the check that has used it, if one has. */
  private record Held(
      long id, long issuedAt, long issuedAtMillis, List<Members> views, Optional<Long> usedBy) {}

  private final ReplicaContext context;
  private final Tail tail;
  private final long nonce;
  private final long openedAt;
  private final Map<ReplicaId, Held> held = new HashMap<>();

  /** Null until this replica is about to stop. */
  private @Nullable ReplicaId askedOf;

  private boolean holderAnswered;
  private boolean confirmed;

  /** The nonce is that of this replica's own restart check. */
  RestartTickets(ReplicaContext context, Tail tail, long nonce) {
    this.context = context;
    this.tail = tail;
    this.nonce = nonce;
    this.openedAt = context.nanos();
  }

  /** Call only when caught up. An unused ticket is never replaced. */
  void request(ReplicaId holder) {
    if (tail.ticket().isEmpty()) {
      askedOf = holder;
      context.send(holder, new LogMessage.RequestTicket(nonce));
    }
  }

  /**
   * Issues a ticket only among three stable voters: otherwise the holder could be removed without
   * learning of it.
   */
  void issue(ReplicaId to, long itsNonce, List<Members> views) {
    List<ReplicaId> voters = views.getFirst().voters();
    held.keySet().retainAll(voters);
    if (views.size() == 1
        && voters.size() == 3
        && voters.containsAll(List.of(to, context.self()))) {
      long id = context.host().random().nextLong();
      held.put(
          to, new Held(id, context.nanos(), context.loop().wallMillis(), views, Optional.empty()));
      context.send(to, new LogMessage.Ticket(itsNonce, id));
    }
  }

  /** Call before answering any restart check, since the answer uses up the requester's ticket. */
  void onRestartCheck(ReplicaId from, long itsNonce, List<Members> views) {
    Held ticket = held.remove(from);
    if (ticket != null
        && ticket.usedBy.orElse(itsNonce) == itsNonce
        && ticket.views.equals(views)
        && !hasExpired(ticket)) {
      held.put(
          from,
          new Held(
              ticket.id, ticket.issuedAt, ticket.issuedAtMillis, views, Optional.of(itsNonce)));
      context.send(from, new LogMessage.Ticket(itsNonce, ticket.id));
    }
  }

  /** Checks both clocks, since the monotonic one stops while a machine is suspended. */
  private boolean hasExpired(Held ticket) {
    return context.nanos() - ticket.issuedAt >= LEASE_NANOS
        || context.loop().wallMillis() - ticket.issuedAtMillis >= LEASE_NANOS / Clock.MILLISECOND;
  }

  /**
   * Returns true if a new ticket was stored. The replica must then stop at once, until its next
   * restart.
   */
  boolean onTicket(ReplicaId from, LogMessage.Ticket ticket) {
    if (ticket.nonce() != nonce) {
      return false;
    }
    // The last entry guards against a copy of the directory that was taken file by file.
    var own = Optional.of(new RestartTicket(from, ticket.id(), tail.last()));
    if (from.equals(askedOf)) {
      tail.setTicket(own);
      return true;
    }
    confirmed |= tail.ticket().equals(own);
    return false;
  }

  /**
   * Ignores an empty, damaged or superseded disk, which may answer while the real holder still
   * runs.
   */
  void onStatus(ReplicaId from, LogMessage.LogStatus status) {
    holderAnswered |=
        status.nonce() == nonce
            && isHolder(from)
            && !status.lost()
            && status.epochs().get(from) >= tail.epochs().get(from);
  }

  boolean isConfirmed() {
    return confirmed;
  }

  /** Whether the holder might still confirm this disk's ticket to a copy of this disk. */
  boolean isOutstanding() {
    return tail.ticket().isPresent()
        && !confirmed
        && !holderAnswered
        && context.nanos() - openedAt < WAIT_NANOS;
  }

  boolean isHolder(ReplicaId replica) {
    return tail.ticket().filter(it -> it.holder().equals(replica)).isPresent();
  }

  /** Call after this replica has rejoined. */
  void eraseIfSpent() {
    if (tail.ticket().isPresent() && !isOutstanding()) {
      tail.setTicket(Optional.empty());
    }
  }
}
