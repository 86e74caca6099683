package dev.braid.broker.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.ErrorCode;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CommandOutcomesTest {
  private static final long CLUSTER = 7;
  private static final int TERM = 2;

  private final CommandOutcomes commandOutcomes = new CommandOutcomes();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anEvictedTicketIsNeverExecutedAgain() {
    Ticket first = execute();
    assertThat(commandOutcomes.answerTo(first, CLUSTER, TERM)).contains(new Result.Done());

    for (int i = 0; i < CommandOutcomes.MAX_RECEIPTS; i++) {
      execute();
    }
    assertThat(refusalOf(first)).contains(ErrorCode.EXPIRED);
    assertThat(commandOutcomes.all()).hasSize(CommandOutcomes.MAX_RECEIPTS);
  }

  @Test
  void aTicketOfAnotherClusterOrOfTheFutureIsRefused() {
    assertThat(refusalOf(new Ticket(CLUSTER + 1, 1, 1, 0))).contains(ErrorCode.EXPIRED);
    assertThat(refusalOf(new Ticket(CLUSTER, TERM, 1, 0))).contains(ErrorCode.UNAVAILABLE);
    assertThat(refusalOf(new Ticket(CLUSTER, TERM + 1, 0, 0))).contains(ErrorCode.UNAVAILABLE);
    assertThat(refusalOf(new Ticket(CLUSTER, TERM - 1, 9, 0))).isEmpty();
  }

  private Ticket execute() {
    Ticket ticket = commandOutcomes.issue(CLUSTER, TERM, random).ticket();
    assertThat(refusalOf(ticket)).isEmpty();
    commandOutcomes.add(CommandOutcomes.Receipt.of(ticket, new Result.Done()));
    return ticket;
  }

  private Optional<ErrorCode> refusalOf(Ticket ticket) {
    return commandOutcomes.answerTo(ticket, CLUSTER, TERM).map(it -> Result.problemOf(it).code());
  }
}
