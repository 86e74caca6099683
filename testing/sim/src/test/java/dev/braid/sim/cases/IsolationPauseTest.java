package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One merchant's calls take 8 s, and are always under way, when another's message fails. */
class IsolationPauseTest {
  private final Shop shop = Shop.byHand(3, 1);
  private final Crew ledger =
      shop.crew("ledger", GroupSettings.DEFAULT)
          .hire(1, SimWorker.limits(1, 1_000), 0, MILLISECOND);
  private final SimWorker worker = ledger.workers.getFirst();

  @ParameterizedTest(name = "it fails {0} times")
  @ValueSource(ints = {0, 4, 7, 1_000})
  @KnownBug(value = "isolation-pauses-the-slice", failure = "to be less than: 3000", cases = "1000")
  void aThirdMerchantDoesNotWait(int failures) {
    failBesideSlowCalls(failures);
    Traffic quick = shop.merchant("quick").at(12);
    shop.run(45);
    ledger.throwOn(_ -> false);
    shop.close();

    assertThat(quick.deliveriesTo(ledger).longest()).isLessThan(3_000);
  }

  /** The recall is cancelled after the worker has begun to leave. */
  @Test
  void aWorkerThatLeavesIsNotKeptAtWork() {
    failBesideSlowCalls(6);
    shop.run(0.5);
    worker.leave();
    shop.run(31);

    assertThat(worker.isStopped()).isTrue();
    ledger.hire(1, MILLISECOND);
    shop.close();
  }

  private void failBesideSlowCalls(int failures) {
    worker.delaying(it -> it.message().key().equals("slow") ? 8 * SECOND : 0);
    ledger.throwOn(it -> it.message().key().equals("flaky") && it.attempt() <= failures);
    shop.producers.getFirst().send("flaky", "order");
    shop.producers.getFirst().send("slow", "first");
    shop.merchant("slow").ofOrdersAtOnce(1_000_000).at(12);
  }
}
