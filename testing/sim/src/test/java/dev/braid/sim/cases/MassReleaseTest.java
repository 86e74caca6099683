package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A merge leaves one lane with 125 parked sub-keys, and an operator releases them all at once.
 * Their dead letters are on another node, whose connection drops what does not fit in its queue.
 */
class MassReleaseTest {
  private final Shop shop = Shop.byHand(3, 1);

  @Test
  void allAreReplayedWithinSeconds() {
    Crew ledger = shop.ledger(3, 5 * MILLISECOND);
    List<LaneInfo> halves = shop.admin.split(shop.startingLanes.getFirst().id(), 2);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 2), Result.Done.class);
    ledger.rejectOn(delivery -> delivery.message().subKey().equals("bad"));
    shop.everyone().at(200);
    List<Sent> bad = new ArrayList<>();
    for (int i = 0; i < 125; i++) {
      bad.add(shop.producers.getFirst().send("buggy" + i, "bad", 8_000));
      shop.run(0.3);
    }
    shop.run(10);
    LaneInfo lane = shop.admin.merge(halves);
    shop.run(2);
    NodeReport.OfCursor cursor = shop.cursorOf(lane);
    assertThat(cursor.parked()).hasSize(125);

    LaneInfo letters = shop.admin.openLanes("dead").getFirst();
    if (letters.log() == lane.log()) {
      shop.admin.move(letters.id(), lane.log() % 3 + 1);
    }
    shop.world.network().writableBytes(4 << 10);

    ledger.throwOn(_ -> false);
    long start = shop.world.now();
    for (ParkedSubKey parked : cursor.parked()) {
      shop.admin.start(
          new Operation.ReleaseSubKey(lane.id(), cursor.group(), parked.id(), 0), _ -> {});
    }
    shop.world.runUntil(() -> bad.stream().allMatch(ledger::hasHandled), 60 * SECOND);

    assertThat(shop.world.now() - start).isLessThan(15 * SECOND);
  }
}
