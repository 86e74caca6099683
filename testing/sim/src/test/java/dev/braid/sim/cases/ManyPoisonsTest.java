package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.lane.Parking;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;

/** One merchant ships a bug, and many of its orders fail at once. */
class ManyPoisonsTest {
  private final Shop shop = Shop.byHand(3, 1);

  @Test
  void aSliceAtItsLimitOfFailingSubKeysIsStillReported() {
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT).hire(1, SimWorker.limits(1, 4), 0, MILLISECOND);
    ledger.throwOn(delivery -> delivery.message().key().equals("buggy"));
    ledger.workers.getFirst().slowNextCall(SECOND);
    Traffic sound = shop.merchant("sound").ofOneOrder("order").burst(2);
    shop.run(0.1);
    sendBadOrders(200, 0);
    shop.run(60);

    assertThat(cursor().stuck()).isNotEmpty();
    assertThat(sound.sends()).allMatch(ledger::hasHandled);
    ledger.throwOn(_ -> false);
    shop.close();
  }

  @Test
  void aRunOfThemThatFitsTheCapIsParkedAndTheLaneGoesOn() {
    Crew ledger = shop.ledger(2, MILLISECOND);
    deadLetterAfter(2);
    ledger.rejectOn(delivery -> delivery.message().key().equals("buggy"));
    sendBadOrders(Parking.MAX_SUB_KEYS, 0);
    shop.run(0.1);
    Traffic others = shop.everyone().at(20);
    shop.run(300);
    others.stop();
    shop.run(1);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
    assertThat(cursor().parked()).hasSize(Parking.MAX_SUB_KEYS);
  }

  /** The lane is too much for one worker, so its slices never all become one. */
  @Test
  void inABusyLaneEveryReleasedSubKeyIsReplayed() {
    Crew ledger = shop.ledger(6, 5 * MILLISECOND);
    deadLetterAfter(2);
    ledger.rejectOn(delivery -> delivery.message().key().equals("buggy"));
    shop.everyone().at(160);
    sendBadOrders(80, 0.7);
    shop.cluster.await("all are parked", () -> cursor().parked().size() == 80);

    ledger.throwOn(_ -> false);
    for (ParkedSubKey parked : cursor().parked()) {
      shop.admin.call(
          new Operation.ReleaseSubKey(
              shop.startingLanes.getFirst().id(), cursor().group(), parked.id(), 0),
          Result.Done.class);
    }
    shop.run(60);

    assertThat(cursor().parked().size()).isZero();
    assertThat(cursor().slices().size()).isLessThan(20);
    shop.close();
  }

  private void sendBadOrders(int count, double secondsApart) {
    for (int i = 0; i < count; i++) {
      shop.producers.getFirst().send("buggy", "order" + i);
      shop.run(secondsApart);
    }
  }

  private void deadLetterAfter(int attempts) {
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", attempts),
        Result.Done.class);
  }

  private NodeReport.OfCursor cursor() {
    return shop.cursorOf(shop.startingLanes.getFirst());
  }
}
