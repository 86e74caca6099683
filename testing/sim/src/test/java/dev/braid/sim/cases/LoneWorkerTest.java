package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;

/** When one worker's word is enough to dead-letter a message. */
class LoneWorkerTest {
  private static final String DEAD_LETTERS = "orders.dead";

  private final Shop shop = Shop.byHand(3, 1);
  private final Crew ledger = shop.ledger(1, MILLISECOND);

  @Test
  void aWorkerIsNotAloneWhileAnotherIsBrieflyOutOfReach() {
    shop.everyone().at(200);
    deadLetterAfter(3);
    shop.run(20);
    SimWorker outdated = ledger.readerOf(shop.startingLanes.getFirst());
    SimWorker sound = shop.cluster.worker(ledger.group);
    shop.run(2);
    outdated
        .accepting(it -> it.offset() % 200 != 0)
        .throwing(_ -> new PoisonMessageException("unknown kind"));
    shop.world.network().isolate(sound.machine());
    shop.run(8);
    shop.world.network().heal();
    shop.run(10);
    assertThat(shop.marks("group.parked")).isZero();

    sound.crash();
    shop.cluster.await("the one that is left is believed", () -> shop.marks("group.parked") > 0);
  }

  private void deadLetterAfter(int attempts) {
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", DEAD_LETTERS, attempts),
        Result.Done.class);
  }
}
