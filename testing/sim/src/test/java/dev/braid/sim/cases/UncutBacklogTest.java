package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backlogs that no cut among workers can help. */
class UncutBacklogTest {
  /** One worker would take two minutes, and eight 15 s. */
  @Test
  void thoseOfOneSubKeyEachSpreadToIdleWorkers() {
    Shop shop = Shop.byHand(3, 8);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    for (LaneInfo lane : shop.startingLanes) {
      shop.merchants(Shop.keysIn(lane.range(), 1)).ofOneOrder("order").burst(1_500);
    }
    shop.run(15);
    ledger.hire(1, 10 * MILLISECOND);
    shop.run(2);
    ledger.hire(7, 10 * MILLISECOND);
    shop.run(25);

    assertThat(ledger.group.handled().size()).isEqualTo(12_000);
    assertThat(shop.marks("group.backlog_moved")).as("they then stay").isLessThan(20);
    shop.close();
  }

  @ParameterizedTest(name = "{0} workers, {1} sub-keys")
  @CsvSource({"1, 1000", "4, 1"})
  void aRelaxedGroupsChildWaitsOnlyForItsOwnRange(int workers, int subKeys) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT.withStrict(false))
            .hire(workers, 10 * MILLISECOND);
    shop.merchant("sale").ofOrdersAtOnce(subKeys).burst(3_000);
    shop.run(2);
    Range quiet =
        shop.admin.split(shop.startingLanes.getFirst().id(), 4).stream()
            .map(LaneInfo::range)
            .filter(it -> !it.overlaps(Range.ofKey("sale")))
            .max(Comparator.comparingLong(Range::width))
            .orElseThrow();
    Traffic others = shop.merchants(Shop.keysIn(quiet, 20)).burst(20);
    shop.close();

    assertThat(others.deliveriesTo(ledger).longest()).isLessThan(3_000);
  }
}
