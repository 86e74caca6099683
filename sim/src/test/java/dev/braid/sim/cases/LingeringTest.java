package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LingeringTest {
  /**
   * A send that lingers made its lane look overdue, so the next waited for it, and then lingered.
   */
  @Test
  void aSplitKeysSendLingersOnlyOnce() {
    Shop shop = new Shop(6, 24);
    shop.ledger(24, MILLISECOND / 4);
    var crowd = Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(20).toList();
    shop.everyone().from(crowd).at(2_000);
    Traffic sale = shop.merchant("hot").from(crowd).ofOrdersAtOnce(100_000);
    sale.rampTo(10_000, 1);
    shop.run(2);
    long settled = shop.world.now();
    shop.run(2);
    shop.close();

    assertThat(sale.acknowledgements().since(settled).p99()).isBetween(20.0, 30.0);
  }
}
