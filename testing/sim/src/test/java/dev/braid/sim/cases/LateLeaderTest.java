package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call of 20 s is under way for an order's first message, and its second must wait for that. */
class LateLeaderTest {
  private static final long CALL_NANOS = 20 * SECOND;
  private static final int EVENTS_PER_SECOND = 5_000;

  private final Shop shop = Shop.byHand(3, 1);
  private final Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
  private Sent first;
  private Sent second;

  /** The nodes' timers run on time, while the workers' statuses wait in their sockets. */
  @ParameterizedTest(name = "for {0} s, after a seek: {1}")
  @CsvSource({"3, false", "8, false", "8, true"})
  void nodesThatAreLateToReadTheirClientsTakeNoWorkerForSilent(int seconds, boolean sought) {
    beginLongCall(2);
    if (sought) {
      shop.admin.call(
          new Operation.SeekGroup(Shop.TOPIC, "ledger", GroupSettings.BEGINNING),
          Result.Done.class);
    }
    for (SimNode node : shop.cluster.nodes()) {
      node.machine().limitCpu(EVENTS_PER_SECOND);
      RawClient pest = new RawClient(shop.cluster, "pest", node).greet();
      for (int i = 0; i < seconds * EVENTS_PER_SECOND; i++) {
        pest.send(new Request.Reach(node.id()));
      }
    }
    shop.run(seconds + 5);
    shop.cluster.nodes().forEach(node -> node.machine().limitCpu(0));

    assertThatTheOrderWaits();
  }

  @Test
  void aWorkerThatGetsItsLapsedSliceAgainWaitsForItsOwnCall() {
    beginLongCall(1);
    shop.world.network().isolate(ledger.workers.getFirst().machine());
    shop.run(3);
    shop.world.network().heal(ledger.workers.getFirst().machine());
    Traffic others = shop.everyone().burst(50);
    shop.run(8);

    assertThat(others.sends()).allMatch(ledger::hasHandled);
    assertThatTheOrderWaits();
  }

  private void beginLongCall(int workers) {
    ledger.hire(workers, SimWorker.limits(1, 8), 0, MILLISECOND);
    shop.run(2);
    first = shop.producers.getFirst().send("shop", "order");
    second = shop.producers.getFirst().send("shop", "order");
    ledger.workers.forEach(it -> it.delaying(_ -> ledger.hasHandled(first) ? 0 : CALL_NANOS));
    shop.run(1);
  }

  private void assertThatTheOrderWaits() {
    shop.close();
    assertThat(ledger.handledAt(second) - ledger.handledAt(first))
        .isGreaterThanOrEqualTo(CALL_NANOS);
  }
}
