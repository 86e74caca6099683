package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;

/**
 * A group's only worker has the wrong schema, and is restarted. It has a new ID, but is no second
 * opinion, even while the leader still has the old one's connection.
 */
class RestartedWorkerTest {
  private final Shop shop = Shop.byHand(3, 2);
  private final Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);

  @Test
  void itsOldConnectionEndsInSilence() {
    SimWorker old = rejectAPayment();
    old.leave();
    shop.run(0.005);
    old.crash();

    restart();
  }

  @Test
  void itsOldProcessIsStillFinishingACall() {
    SimWorker old = rejectAPayment();
    old.delaying(it -> it.message().subKey().equals("slow") ? 20 * SECOND : 0);
    shop.producers.getFirst().send(keyOfLane(1), "slow");
    shop.run(0.1);
    old.leave();
    shop.run(0.5);

    restart();
  }

  private SimWorker rejectAPayment() {
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 2), Result.Done.class);
    ledger.rejectOn(_ -> true);
    ledger.hire(1, SimWorker.limits(1, 2), 0, MILLISECOND);
    shop.producers.getFirst().send(keyOfLane(0), "order");
    shop.run(3.02);
    return ledger.workers.getFirst();
  }

  private void restart() {
    ledger.hire(1, MILLISECOND);
    shop.run(30);
    assertThat(shop.marks("group.parked")).as("sound sub-keys parked").isZero();

    ledger.throwOn(_ -> false);
    shop.close();
  }

  private String keyOfLane(int index) {
    return Shop.keysIn(shop.startingLanes.get(index).range(), 1).getFirst();
  }
}
