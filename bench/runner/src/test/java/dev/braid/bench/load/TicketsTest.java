package dev.braid.bench.load;

import static dev.braid.bench.history.Send.Outcome.ACKED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.bench.history.Send;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TicketsTest {
  private final Tickets tickets = new Tickets();

  @Test
  void eachGivesBackItsOwnSendInAnyOrder() {
    for (int round = 0; round < 3; round++) {
      List<Integer> numbers =
          new ArrayList<>(IntStream.range(5_000 * round, 5_000 * (round + 1)).boxed().toList());
      long[] issued = numbers.stream().mapToLong(this::issue).toArray();
      Collections.shuffle(numbers, new Random(round));
      for (int n : numbers) {
        assertThat(tickets.sizeOf(issued[n % 5_000])).isEqualTo(n + 4);
        assertThat(redeem(issued[n % 5_000]))
            .isEqualTo(new Send(n + 1, n + 2, n % 7, 8, -n, n + 5, 9, ACKED, 10, -n - 3));
      }
    }
    assertThat(tickets.capacity()).as("rows are used again").isLessThan(7_000);
  }

  @Test
  void aSendThatWaitsKeepsItsRowAndFewOthers() {
    long waiting = issue(0);
    IntStream.range(1, 20_000).forEach(n -> redeem(issue(n)));

    assertThat(redeem(waiting).serial()).isEqualTo(2);
    assertThat(tickets.capacity()).isLessThan(3_000);
  }

  @Test
  void aSecondAnswerIsNoticedThoughAnotherSendHasItsRow() {
    long first = issue(0);
    redeem(first);
    assertThat(redeem(first)).isNull();
    IntStream.range(1, tickets.capacity()).forEach(n -> redeem(issue(n)));
    long next = issue(1);

    assertThat((int) next).as("the same row").isEqualTo((int) first);
    assertThat(redeem(first)).isNull();
    assertThat(redeem(next)).isNotNull();
  }

  private long issue(int n) {
    return tickets.issue(new Schedule.Event(-n, n + 1, n % 7, 0), n + 2, -n - 3, n + 4, n + 5);
  }

  private Send redeem(long ticket) {
    return tickets.redeem(ticket, 8, 9, ACKED, 10);
  }
}
