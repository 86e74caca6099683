package dev.braid.sim.cases;

import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two cases of {@link SplittingTest} with no limit lowered, and so at a full sale's rates. */
@Tag("slow")
class SplittingOnDefaultsTest {
  private static final long HANDLER_NANOS = 50_000;

  /** With one log, since a split gives each log as many children, and so is wider with more. */
  @Test
  void aKeyThatKeepsGrowingSplitsThreeLevelsDeepWithinAMinute() {
    Shop shop = new Shop(1, 3);
    Crew ledger = shop.ledger(24, HANDLER_NANOS);
    Traffic mates = shop.matesOf("hot").at(200);
    Traffic sale = shop.merchant("hot").ofOrdersAtOnce(100_000).at(25);
    for (int rate = 50; rate < 1_000_000 && depthOf(shop) < 3; rate += rate / 2) {
      sale.rampTo(rate, 0.5);
    }
    shop.close();

    assertThat(depthOf(shop)).isGreaterThanOrEqualTo(3);
    assertThat(sale.deliveriesTo(ledger).longest()).as("it kept up").isLessThan(1_000);
    assertThat(mates.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
    assertThat(shop.producers).allMatch(producer -> producer.core().mapFetches() == 0);
  }

  private static int depthOf(Shop shop) {
    return shop.lanesOf("hot").stream().mapToInt(it -> it.origin().depth()).max().orElseThrow();
  }

  @Test
  void aCrowdOfWarmKeysIsCutBetweenKeys() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(12, HANDLER_NANOS);
    List<String> keys = Shop.keysIn(shop.startingLanes.getFirst().range(), 60);
    Traffic crowd = shop.merchants(keys).at(2_000);
    shop.run(3);
    crowd.rampTo(48_000, 3);
    shop.run(3);
    shop.close();

    assertThat(shop.openLanes()).hasSizeBetween(3 + 3, 3 + 24);
    assertThat(keys).allMatch(key -> shop.lanesOf(key).size() == 1);
    assertThat(crowd.acknowledgements().worstSecondP99()).isLessThan(QUIET_MILLIS);
    assertThat(crowd.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
  }
}
