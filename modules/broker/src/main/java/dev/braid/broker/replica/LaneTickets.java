package dev.braid.broker.replica;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Keeps a command on a lane from being executed late. Its ticket shows that its caller was still
 * waiting a moment ago, in this term of the lane's log, and those on one topic run in the order of
 * their tickets. Any other attempt is only issued a new ticket, which a caller that has given up
 * never uses. A duplicate gets the first outcome.
 */
final class LaneTickets {
  /** A client gives up an attempt after this long. */
  private static final long LIFE_NANOS = 2 * Clock.SECOND;

  private static final int MAX_OUTCOMES = 4_096;
  private static final Result PENDING =
      Result.Failed.of(Problem.Code.UNAVAILABLE, "the command is still being carried out");
  private static final Result UNKNOWN =
      Result.Failed.of(
          Problem.Code.EXPIRED, "the lane's leader does not know the command's ticket");

  /** With its lane, so that a guessed ticket tells nothing of another's topic. */
  private record Use(Ticket ticket, long lane) {}

  /** The command with this ticket was executed at this time. */
  private record Spent(long number, long at) {}

  private final long issuer;
  private final Map<Integer, Spent> byTopic = new HashMap<>();
  private final SequencedMap<Use, Result> outcomes = new LinkedHashMap<>();
  private long issued;

  /** A ticket up to this number may have been used, though no outcome is kept. */
  private long forgotten;

  LaneTickets(long issuer) {
    this.issuer = issuer;
  }

  /**
   * The answer to an attempt that must not be executed. If there is none, call {@link #onEnded}.
   */
  Optional<Result> answerTo(
      Operation.LaneCommand command, Optional<Ticket> given, int topic, int term, long now) {
    if (given.isEmpty()) {
      return issue(term, now);
    }
    Ticket ticket = given.get();
    Use use = new Use(ticket, command.lane());
    Result outcome = outcomes.get(use);
    if (outcome != null && (isFinal(outcome) || (outcome == PENDING && ticket.term() == term))) {
      return Optional.of(outcome);
    } else if (admit(ticket, topic, term, now)) {
      outcomes.put(use, PENDING);
      if (outcomes.size() > MAX_OUTCOMES) {
        forgotten = Math.max(forgotten, outcomes.pollFirstEntry().getKey().ticket.number());
      }
      return Optional.empty();
    }
    boolean mayHaveRun =
        ticket.issuer() != issuer
            || ticket.number() <= forgotten
            || (outcome != null && ticket.term() != term);
    // A lane is sealed only once, so a seal may be tried again under the next leader.
    return mayHaveRun && command instanceof Operation.OnCursor
        ? Optional.of(UNKNOWN)
        : issue(term, now);
  }

  void onEnded(Operation.LaneCommand command, Ticket ticket, Result outcome) {
    outcomes.replace(new Use(ticket, command.lane()), outcome);
  }

  private static boolean isFinal(Result outcome) {
    return outcome instanceof Result.Failed(Problem problem)
        ? problem.code() != Problem.Code.UNAVAILABLE
        : !(outcome instanceof Result.Redirect);
  }

  /** Its nonce is its time. */
  private Optional<Result> issue(int term, long now) {
    return Optional.of(new Result.Issued(new Ticket(issuer, term, ++issued, now)));
  }

  /** Says whether the command may be executed now, and if so takes it that it is. */
  private boolean admit(Ticket ticket, int topic, int term, long now) {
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
