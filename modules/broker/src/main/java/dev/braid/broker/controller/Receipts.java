package dev.braid.broker.controller;

import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The outcomes of recent commands, by ticket, so that a duplicate is answered and not executed
 * again. The lowest tickets are evicted first, and any ticket below those that remain has expired.
 */
public final class Receipts {
  static final int MAX_RECEIPTS = 4_096;
  private static final int MAX_MESSAGE_CHARS = 300;

  private static final Comparator<Ticket> ORDER =
      Comparator.comparingInt(Ticket::term)
          .thenComparingLong(Ticket::number)
          .thenComparingLong(Ticket::nonce);

  /** A command was executed, or was refused with this problem. */
  public record Receipt(Ticket ticket, Optional<Problem> problem) {
    public static Receipt of(Ticket ticket, Result result) {
      if (!(result instanceof Result.Failed(Problem problem))) {
        return new Receipt(ticket, Optional.empty());
      }
      String message = problem.message();
      String brief = message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS));
      return new Receipt(ticket, Optional.of(new Problem(problem.code(), brief)));
    }

    boolean isFinal() {
      return problem.filter(it -> it.code() == Problem.Code.UNAVAILABLE).isEmpty();
    }

    Result result() {
      return problem.<Result>map(Result.Failed::new).orElseGet(Result.Done::new);
    }
  }

  private final NavigableMap<Ticket, Receipt> byTicket = new TreeMap<>(ORDER);

  /** Not replicated: the term keeps each leader's tickets apart. */
  private long issued;

  public Result.Issued issue(long issuer, int term, RandomGenerator random) {
    return new Result.Issued(new Ticket(issuer, term, ++issued, random.nextLong()));
  }

  long nextNumber() {
    return issued + 1;
  }

  /** The answer to a command that must not be executed now. Empty if it is to be executed. */
  public Optional<Result> answerTo(Ticket ticket, long issuer, int term) {
    if (ticket.issuer() != issuer) {
      return refuse(Problem.Code.EXPIRED, "the command was meant for another cluster or process");
    } else if (byTicket.containsKey(ticket)) {
      return Optional.of(byTicket.get(ticket).result());
    } else if (byTicket.size() == MAX_RECEIPTS && ORDER.compare(ticket, byTicket.firstKey()) < 0) {
      return refuse(Problem.Code.EXPIRED, "the command's ticket has expired");
    } else if (ticket.term() > term || (ticket.term() == term && ticket.number() > issued)) {
      // Recording it would make genuine tickets expire.
      return refuse(Problem.Code.UNAVAILABLE, "the command's ticket has not been issued");
    }
    return Optional.empty();
  }

  private static Optional<Result> refuse(Problem.Code code, String message) {
    return Optional.of(Result.Failed.of(code, message));
  }

  public void add(Receipt receipt) {
    byTicket.putIfAbsent(receipt.ticket(), receipt);
    if (byTicket.size() > MAX_RECEIPTS) {
      byTicket.pollFirstEntry();
    }
  }

  List<Receipt> all() {
    return List.copyOf(byTicket.values());
  }
}
