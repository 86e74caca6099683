package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a backlog, small messages run into large ones, and their page fits only an empty buffer. */
class DroppedPageTest {
  private static final int SMALL_MESSAGES = 300;
  private static final long COST_NANOS = 5 * MILLISECOND;

  @ParameterizedTest(name = "{0} of {1} bytes")
  @CsvSource({"1, 1000000", "20, 50000", "20, 100000", "10, 200000"})
  void theSmallOnesAreHandledAtTheWorkersPace(int count, int bytes) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Sent lastSmall = save(shop, SMALL_MESSAGES, 20);
    save(shop, count, bytes);
    for (int i = 0; i < 2 * LogSettings.DEFAULT.cacheBytes(); i += 1_000_000) {
      save(shop, 1_000, 1_000); // These push the others out of memory.
    }

    long start = shop.world.now();
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 256 << 10);
    ledger.hire(1, limits, 0, COST_NANOS);
    shop.cluster.await("the small ones are handled", () -> ledger.hasHandled(lastSmall));
    ledger.workers.getFirst().costing(0);
    shop.close();

    assertThat(ledger.handledAt(lastSmall) - start)
        .isLessThan(SMALL_MESSAGES * COST_NANOS + 2 * SECOND);
  }

  /** Returns the last of them. */
  private static Sent save(Shop shop, int count, int bytes) {
    SimProducer producer = shop.producers.getFirst();
    for (int i = 1; i < count; i++) {
      producer.send("hot", "order", bytes);
    }
    Sent last = producer.send("hot", "order", bytes);
    shop.cluster.await("they are saved", last::isSaved);
    return last;
  }
}
