package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import org.junit.jupiter.api.Test;

/** A backlog takes only what live traffic leaves. */
class ThrottleTest {
  private static final int MESSAGES = 8_000;
  private static final long SLOW_SYNC_NANOS = 80 * MILLISECOND;

  @Test
  void readsYieldToCommitsThatHaveSlowedButNotToOnesThatWereAlwaysSlow() {
    assertThat(nanosToDrain(0)).isGreaterThan(2 * nanosToDrain(5));
  }

  /** The disks turn slow this long before the reading begins. */
  private static long nanosToDrain(double slowSeconds) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Traffic backlog = shop.merchant("hot").ofBytes(8_000);
    while (backlog.count() < MESSAGES) {
      backlog.burst(25);
      shop.run(0.004);
    }
    shop.everyone().at(200);
    shop.run(1);
    shop.cluster.nodes().forEach(node -> node.machine().disk().syncTime(SLOW_SYNC_NANOS));
    shop.run(slowSeconds);
    long start = shop.world.now();
    ledger.hire(1, 1_000);
    shop.close();
    return backlog.sends().stream().mapToLong(ledger::handledAt).max().orElseThrow() - start;
  }
}
