package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.HandlerLimits;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;

/** Poison messages that are together as large as the only worker's buffer. */
class FullBufferTest {
  @Test
  void otherKeysAreStillDelivered() {
    Shop shop = Shop.byHand(3, 8);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 2 << 20);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(1, limits, 0, MILLISECOND);
    ledger.throwOn(it -> it.message().key().equals("buggy"));
    for (int i = 0; i < 3; i++) {
      shop.producers.getFirst().send("buggy", "order" + i, 900_000);
      shop.run(2);
    }
    Traffic others = shop.everyone().burst(100);
    shop.run(120);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }
}
