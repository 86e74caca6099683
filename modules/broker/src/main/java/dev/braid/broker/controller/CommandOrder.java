package dev.braid.broker.controller;

import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Ticket;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Keeps a command that timed out from undoing a later one, as a delete would if it arrived after
 * its topic had been created again. Commands about one topic or node run in the order of their
 * tickets. One that has been overtaken needs a new ticket, which only a client that is still
 * waiting will use.
 *
 * <p>A ticket is a round trip old when it arrives, so a stream of commands would overtake each new
 * one too. Later tickets therefore wait for it. Each principal has one place in that queue, so that
 * none can fill it with stale tickets.
 *
 * <p>Tickets are good only in the term that issued them, so none of this is replicated.
 */
final class CommandOrder {
  /** A client gives up an attempt after this long. */
  private static final long PATIENCE_NANOS = 2 * Clock.SECOND;

  /** Longer than any name that can exist. */
  private static final int SUBJECT_CHARS = 256;

  enum Verdict {
    EXECUTE,
    OVERTAKEN,
    /** An overtaken command about its subject is to go first. */
    WAIT
  }

  private static final class Turn {
    long lastExecuted;

    /** By principal, the new ticket of an overtaken command. The first is the lowest. */
    final SequencedMap<String, Long> overtaken = new LinkedHashMap<>();

    long keptUntil;

    void keepFor(String principal, long ticket, long now) {
      keptUntil = overtaken.isEmpty() ? now + PATIENCE_NANOS : keptUntil;
      overtaken.putIfAbsent(principal, ticket);
    }

    void passOn(long now) {
      overtaken.pollFirstEntry();
      keptUntil = now + PATIENCE_NANOS;
    }
  }

  /** By subject, the least recently used first. As many are kept as receipts are. */
  private final SequencedMap<String, Turn> turns = new LinkedHashMap<>(16, 0.75f, true);

  /** The highest ticket of any subject that is no longer kept. */
  private long forgotten;

  /**
   * Says whether the command may be executed now, and if so takes it that it is.
   *
   * @param nextTicket the number of the ticket that it will be issued, if it has been overtaken
   */
  Verdict admit(
      Operation operation, String principal, Ticket ticket, long nextTicket, int term, long now) {
    if (ticket.term() != term) {
      return Verdict.OVERTAKEN;
    }
    Turn turn = turnOf(subjectOf(operation));
    while (!turn.overtaken.isEmpty() && now >= turn.keptUntil) {
      turn.passOn(turn.keptUntil);
    }
    if (!onlyCreates(operation) && ticket.number() < turn.lastExecuted) {
      turn.keepFor(principal, nextTicket, now);
      return Verdict.OVERTAKEN;
    }
    Map.Entry<String, Long> first = turn.overtaken.firstEntry();
    if (first != null && ticket.number() > first.getValue()) {
      return Verdict.WAIT;
    } else if (Map.entry(principal, ticket.number()).equals(first)) {
      turn.passOn(now);
    }
    turn.lastExecuted = Math.max(turn.lastExecuted, ticket.number());
    return Verdict.EXECUTE;
  }

  private Turn turnOf(String subject) {
    String key = subject.substring(0, Math.min(subject.length(), SUBJECT_CHARS));
    Turn turn = turns.get(key);
    if (turn == null) {
      if (turns.size() == Receipts.MAX_RECEIPTS) {
        forgotten = Math.max(forgotten, turns.pollFirstEntry().getValue().lastExecuted);
      }
      turn = new Turn();
      turn.lastExecuted = forgotten;
      turns.put(key, turn);
    }
    return turn;
  }

  /** These destroy nothing, and many workers may send one at once. */
  private static boolean onlyCreates(Operation operation) {
    return operation instanceof Operation.CreateTopic
        || operation instanceof Operation.CreatePartitions
        || operation instanceof Operation.EnsureGroup;
  }

  private static String subjectOf(Operation operation) {
    return switch (operation) {
      case Operation.OnTopic it -> "topic " + it.topic();
      case Operation.CreatePartitions it -> "topic " + it.topic() + Partitioning.SUFFIX;
      case Operation.EnsureGroup it -> "topic " + it.topic();
      case Operation.SeekGroup it -> "topic " + it.topic();
      case Operation.SetDeadLetters it -> "topic " + it.topic();
      case Operation.FinishRestore it -> "topic " + it.topic();
      case Operation.SetRole it -> "topic " + TopicRole.ownName(it.topic());
      case Operation.DrainNode it -> "node " + it.node();
      default -> "";
    };
  }
}
