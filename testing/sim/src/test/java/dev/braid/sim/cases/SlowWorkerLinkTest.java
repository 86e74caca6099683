package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Range;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A group has fallen behind, and its worker's link can carry four times its traffic. It catches up
 * only if pages do not queue for so long that the leases behind them expire, and are not resent
 * while they queue.
 */
class SlowWorkerLinkTest {
  /** As in {@code NettyConnection}. */
  private static final int WRITABLE_BYTES = 4 << 20;

  @ParameterizedTest(name = "{0} nodes, {1} lanes, {2} Mbit/s, a pause of {4} s")
  @CsvSource({
    "3, 48, 20, 4000, 0",
    "3, 48, 20, 4000, 20",
    "12, 200, 100, 20000, 0",
    "12, 200, 100, 20000, 20"
  })
  void aGroupCatchesUpAfterAPause(int nodes, int lanes, int megabits, int bytes, int seconds) {
    Shop shop = Shop.byHand(nodes, lanes);
    shop.world.network().writableBytes(WRITABLE_BYTES);
    Crew ledger = shop.ledger(1, 20_000);
    SimWorker worker = ledger.workers.getFirst();
    long bytesPerSecond = 125_000L * megabits;
    worker.machine().narrow(1_000_000, bytesPerSecond);
    double rate = 0.25 * bytesPerSecond / bytes;
    Traffic traffic = shop.merchants(Shop.keysIn(Range.ALL, 2_000)).ofBytes(bytes).at(rate);
    shop.run(10);

    worker.setPaused(true);
    shop.run(seconds);
    worker.setPaused(false);
    int lag = traffic.count() - ledger.group.handled().size();
    shop.run(75); // The link needs 7 s.

    assertThat(traffic.count() - ledger.group.handled().size())
        .as("the lag, which was %d as the pause ended", lag)
        .isLessThan((int) rate);
  }
}
