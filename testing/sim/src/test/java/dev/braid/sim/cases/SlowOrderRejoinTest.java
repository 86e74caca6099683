package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;

/** A slow order that has a slice of its own holds up no other order of its lane. */
class SlowOrderRejoinTest {
  @Test
  void othersWaitForNoMoreThanAFewOfItsCalls() {
    TopicSettings byHand = TopicSettings.DEFAULT.withSplitting(false);
    Shop shop = new Shop(1, 1, 1, byHand, LogSettings.DEFAULT, Tuning.DEFAULT);
    Crew ledger = shop.ledger(2, 1_000);
    for (SimWorker worker : ledger.workers) {
      worker.delaying(it -> it.message().subKey().equals("large") ? Clock.SECOND : 0);
    }
    shop.merchant("shop").ofOneOrder("large").burst(3_000);
    Traffic others = shop.everyone().at(1_000);
    shop.run(30);
    long isolatedAt = shop.world.now();
    shop.run(40);
    others.stop();
    shop.run(45);

    assertThat(others.deliveriesTo(ledger).since(isolatedAt).longest())
        .as("other orders' longest wait, in ms")
        .isLessThan(3_000);
  }
}
