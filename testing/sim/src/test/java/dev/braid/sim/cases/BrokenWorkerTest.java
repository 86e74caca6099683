package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimWorker;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One worker of six loses its database, so that every call throws. The messages are sound, and any
 * other worker would take them.
 */
class BrokenWorkerTest {
  private final Shop shop = new Shop(3, 12);

  @ParameterizedTest(name = "it throws, and does not crash: {0}")
  @ValueSource(booleans = {false, true})
  void healthyWorkersTakeOverFromOneThatFails(boolean throwing) {
    Crew ledger = shop.ledger(6, 1_000_000);
    Traffic others = shop.everyone().at(300);
    shop.run(5);
    SimWorker broken = ledger.readerOf(shop.startingLaneOf("hot"));
    if (throwing) {
      broken.accepting(_ -> false);
    } else {
      broken.crash();
    }
    shop.run(2);

    Traffic sale = shop.merchant("hot").at(2_000);
    shop.run(5);
    sale.stop();
    shop.run(50);
    others.stop();
    shop.run(120);

    List<Sent> stuck = others.sends().stream().filter(it -> !ledger.hasHandled(it)).toList();
    long merchants = stuck.stream().map(sent -> sent.message().key()).distinct().count();
    long ofSale = sale.sends().stream().filter(sent -> !ledger.hasHandled(sent)).count();
    assertThat(ofSale + stuck.size())
        .as(
            "unhandled: %d of the sale's %d, and %d of %d other merchants",
            ofSale, sale.count(), stuck.size(), merchants)
        .isZero();
  }

  /**
   * Each call waits for a connection before it throws, so bisecting every batch would take minutes.
   */
  @Test
  void oneWhoseBatchesFailSlowlyLosesItsSlicesWithinSeconds() {
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT)
            .hire(3, SimWorker.limits(500, 2), 3_000_000, 20_000);
    Traffic traffic = shop.everyone().at(2_000);
    shop.run(3);
    ledger.readerOf(shop.startingLaneOf("hot")).accepting(_ -> false).costingPerCall(250_000_000);
    shop.run(9);
    traffic.stop();
    shop.run(120);

    assertThat(traffic.deliveriesTo(ledger).longest()).isLessThan(8_000);
  }
}
