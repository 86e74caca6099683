package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group's lag must be about the number of messages that it has yet to handle.
 *
 * <p>Trigger: messages pile up behind a poison message, and the lane's other keys go on.
 *
 * <p>Cause: {@code Feed.report} multiplies all the offsets behind a slice by its {@code
 * ShareEstimate}. That is a moving average of the latest pages, and says nothing of the backlog. It
 * decays once the sub-key is quiet, and freezes once the slice's credit is spent.
 */
class StuckLagTest {
  private static final int WAITING = 5_000;

  @ParameterizedTest(name = "other keys send {0} a second")
  @ValueSource(ints = {0, 1_000})
  @KnownBug(value = "false-lag", cases = "1000")
  void lagIsWithinAFactorOfFour(int others) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(2, 20_000);
    ledger.throwOn(delivery -> delivery.message().subKey().equals("bad"));
    Traffic order = shop.merchant("shop").ofOneOrder("bad").ofBytes(100).burst(1);
    Traffic traffic = shop.everyone().at(others);
    shop.run(5);
    order.burst(WAITING - 1);
    shop.run(90);
    traffic.stop();
    shop.run(2);

    assertThat(traffic.sends()).allMatch(ledger::hasHandled);
    assertThat(order.sends()).noneMatch(ledger::hasHandled);
    assertThat(shop.cursorOf(shop.startingLanes.getFirst()).lagMessages())
        .as("the reported lag, with %d messages unhandled", WAITING)
        .isBetween(WAITING / 4L, WAITING * 4L);
  }
}
