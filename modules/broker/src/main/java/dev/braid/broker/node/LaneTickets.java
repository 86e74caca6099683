package dev.braid.broker.node;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Ticket;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a command on a lane from being executed late. Its ticket shows that its caller was still
 * waiting a moment ago, in this term of the lane's log, and those on one topic run in the order of
 * their tickets. Any other attempt is only issued a new ticket, which a caller that has given up
 * never uses.
 */
final class LaneTickets {
  /** A client gives up an attempt after this long. */
  private static final long LIFE_NANOS = 2 * Clock.SECOND;

  /** The command with this ticket was executed at this time. */
  private record Spent(long number, long at) {}

  private final long issuer;
  private final Map<Integer, Spent> byTopic = new HashMap<>();
  private long issued;

  LaneTickets(long issuer) {
    this.issuer = issuer;
  }

  /** Nothing is recorded under it, so it need not be secret, and its nonce is its time. */
  Ticket issue(int term, long now) {
    return new Ticket(issuer, term, ++issued, now);
  }

  /** Says whether the command may be executed now, and if so takes it that it is. */
  boolean admit(Ticket ticket, int topic, int term, long now) {
    byTopic.values().removeIf(it -> it.at < now - LIFE_NANOS);
    Spent spent = byTopic.get(topic);
    boolean inTime =
        ticket.issuer() == issuer
            && ticket.term() == term
            && ticket.number() <= issued
            && ticket.nonce() >= now - LIFE_NANOS
            && (spent == null || ticket.number() > spent.number);
    if (inTime) {
      byTopic.put(topic, new Spent(ticket.number(), now));
    }
    return inTime;
  }
}
