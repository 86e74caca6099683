package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The ledger keeps up, and has workers to spare. Another group has one worker, which is live but
 * too slow. That must not cost the ledger its splits.
 */
class LaggingGroupTest {
  @Test
  void everySaleIsSplit() {
    Shop shop = new Shop(3, 8);
    Crew ledger = shop.ledger(12, MILLISECOND);
    Crew reports = shop.crew("reports", GroupSettings.DEFAULT);
    reports.hire(1, 20 * MILLISECOND);
    shop.everyone().at(60);
    List<Double> worst = new ArrayList<>();
    for (int i = 1; i <= 10; i++) {
      shop.run(90);

      Traffic mates = shop.matesOf("hot" + i).at(50);
      Traffic sale = shop.merchant("hot" + i);
      sale.rampTo(4_000, 2);
      shop.run(3);
      sale.stop();
      mates.stop();
      shop.run(20);
      worst.add(mates.deliveriesTo(ledger).worstSecondP99());
    }
    assertThat(worst).allMatch(millis -> millis < QUIET_MILLIS);
  }
}
