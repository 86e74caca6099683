package dev.braid.broker.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
  private static final long CLUSTER = 7;
  private static final int TERM = 2;

  private final Receipts receipts = new Receipts();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anEvictedTicketIsNeverExecutedAgain() {
    Ticket first = execute();
    assertThat(receipts.answerTo(first, CLUSTER, TERM)).contains(new Result.Done());

    for (int i = 0; i < Receipts.MAX_RECEIPTS; i++) {
      execute();
    }
    assertThat(refusalOf(first)).contains(Problem.Code.EXPIRED);
    assertThat(receipts.all()).hasSize(Receipts.MAX_RECEIPTS);
  }

  @Test
  void aTicketOfAnotherClusterOrOfTheFutureIsRefused() {
    assertThat(refusalOf(new Ticket(CLUSTER + 1, 1, 1, 0))).contains(Problem.Code.EXPIRED);
    assertThat(refusalOf(new Ticket(CLUSTER, TERM, 1, 0))).contains(Problem.Code.UNAVAILABLE);
    assertThat(refusalOf(new Ticket(CLUSTER, TERM + 1, 0, 0))).contains(Problem.Code.UNAVAILABLE);
    assertThat(refusalOf(new Ticket(CLUSTER, TERM - 1, 9, 0))).isEmpty();
  }

  private Ticket execute() {
    Ticket ticket = receipts.issue(CLUSTER, TERM, random).ticket();
    assertThat(refusalOf(ticket)).isEmpty();
    receipts.add(Receipts.Receipt.of(ticket, new Result.Done()));
    return ticket;
  }

  private Optional<Problem.Code> refusalOf(Ticket ticket) {
    return receipts.answerTo(ticket, CLUSTER, TERM).map(it -> Result.problemOf(it).code());
  }
}
