package dev.braid.broker.controller;

import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Ticket;

/**
 * Keeps a command that timed out from undoing a later one, as a delete would if it arrived after
 * its topic had been created again. Commands about one topic or node run in the order of their
 * tickets. One that has been overtaken needs a new ticket, which only a client that is still
 * waiting will use.
 *
 * <p>Tickets are good only in the term that issued them, so none of this is replicated.
 */
final class CommandOrder {
  /** Subjects that share a slot only cause a needless retry. */
  private static final int SLOTS = 1_024;

  private final long[] lastExecuted = new long[SLOTS];

  /** Returns whether the command may be executed now, and if so records it as executed. */
  boolean admit(Operation operation, Ticket ticket, int term) {
    int slot = Math.floorMod(subjectOf(operation).hashCode(), SLOTS);
    if (ticket.term() != term
        || (ticket.number() < lastExecuted[slot] && !onlyCreates(operation))) {
      return false;
    }
    lastExecuted[slot] = Math.max(lastExecuted[slot], ticket.number());
    return true;
  }

  /** These destroy nothing, and many workers may send one at once. */
  private static boolean onlyCreates(Operation operation) {
    return operation instanceof Operation.CreateTopic || operation instanceof Operation.EnsureGroup;
  }

  /** The topic or node that the operation affects; empty if there is none. */
  static String subjectOf(Operation operation) {
    return switch (operation) {
      case Operation.CreateTopic it -> it.topic();
      case Operation.AlterTopic it -> it.topic();
      case Operation.DeleteTopic it -> it.topic();
      case Operation.EnsureGroup it -> it.topic();
      case Operation.SeekGroup it -> it.topic();
      case Operation.DeleteGroup it -> it.topic();
      case Operation.LimitGroup it -> it.topic();
      case Operation.SetDeadLetters it -> it.topic();
      case Operation.DrainNode it -> "node " + it.node();
      default -> "";
    };
  }
}
