package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A group is deleted, and another takes its name before its workers have noticed. */
class RecreatedGroupTest {
  private final Shop shop = Shop.byHand(3, 3);

  enum Meanwhile {
    RUNS,
    IS_PAUSED,
    IS_FROZEN
  }

  @ParameterizedTest
  @EnumSource
  void theOldWorkerStopsAndHandlesNothingOfTheNewGroup(Meanwhile meanwhile) {
    Crew ledger = shop.ledger(1, 20_000);
    SimWorker old = ledger.workers.getFirst();
    switch (meanwhile) {
      case RUNS -> {}
      case IS_PAUSED -> old.setPaused(true);
      case IS_FROZEN -> old.machine().pause();
    }
    shop.admin.call(new Operation.DeleteGroup(Shop.TOPIC, "ledger"), Result.Done.class);
    shop.admin.call(
        new Operation.EnsureGroup(Shop.TOPIC, "ledger", GroupSettings.DEFAULT), Result.Done.class);
    Traffic traffic = shop.everyone().burst(100);
    shop.run(5);
    old.machine().resume();
    shop.run(10);

    assertThat(old.isStopped()).isTrue();
    assertThat(old.handled()).isEmpty();
    ledger.hire(1, 20_000).awaitCaughtUp();
    assertThat(traffic.sends()).allMatch(ledger::hasHandled);
  }

  @Test
  void theNewGroupWaitsForTheOldOnesCallThoughTheLeaderChanges() {
    Crew ledger = shop.ledger(1, 15 * Clock.SECOND);
    shop.merchant("shop").burst(1);
    shop.run(1);
    shop.admin.call(new Operation.DeleteGroup(Shop.TOPIC, "ledger"), Result.Done.class);
    shop.run(0.5);
    shop.cluster.leaderOf(shop.startingLaneOf("shop").log()).stop();
    SimWorker next = ledger.hire(1, 20_000).workers.getLast();
    shop.run(12);
    assertThat(next.handled()).isEmpty();

    shop.run(6);
    assertThat(next.handled()).hasSize(1);
  }
}
