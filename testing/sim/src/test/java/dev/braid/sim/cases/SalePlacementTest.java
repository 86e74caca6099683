package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class SalePlacementTest {
  /** Slow workers have it split off long before its size shows. */
  @Test
  void aSaleIsSpreadOverTheLogsThoughSomeHaveMoreThanItSoFar() {
    Shop shop = new Shop(6, 24);
    shop.ledger(24, MILLISECOND);
    for (LaneInfo lane : shop.startingLanes) {
      shop.merchants(Shop.keysIn(lane.range(), 20)).at(lane.log() <= 3 ? 250 : 10);
    }
    shop.run(4);
    shop.merchant("hot").ofOrdersAtOnce(10_000).at(2_000);
    shop.run(0.2);

    List<Integer> logs = shop.lanesOf("hot").stream().map(LaneInfo::log).toList();
    assertThat(logs).hasSizeGreaterThanOrEqualTo(6).contains(1, 2, 3, 4, 5, 6);
    shop.close();
  }
}
