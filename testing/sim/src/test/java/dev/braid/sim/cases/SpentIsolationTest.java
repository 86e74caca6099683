package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sealed lane has isolated many sub-keys that have since been handled, and one is stuck. */
class SpentIsolationTest {
  private final Shop shop = Shop.byHand(3, 1);
  private final Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
  private final LaneInfo lane = shop.startingLanes.getFirst();

  private static boolean isStuck(Delivery delivery) {
    return delivery.message().subKey().equals("stuck");
  }

  @ParameterizedTest(name = "{0} of them")
  @ValueSource(ints = {40, 200})
  void briefFailuresLeaveRoomToIsolateIt(int hiccups) {
    for (int i = 0; i < 2_000; i++) {
      shop.producers
          .getFirst()
          .send("old" + i, i % 10 == 0 && i / 10 < hiccups ? "hiccup" : "order");
    }
    for (int i = 0; i < 1_000; i++) {
      shop.producers.getFirst().send("old7", "long");
    }
    shop.producers.getFirst().send("old7", "stuck");
    shop.run(2);
    shop.admin.split(lane.id(), 2);
    Map<String, Integer> calls = new HashMap<>();
    ledger.throwOn(
        it ->
            isStuck(it)
                || (it.message().subKey().equals("hiccup")
                    && calls.merge(it.message().key(), 1, Integer::sum) <= 4));
    ledger.hire(1, 3 * MILLISECOND);
    shop.run(30);

    assertThatOnlyItWaits();
  }

  @Test
  void everyReleasedSubKeyIsReplayed() {
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 2), Result.Done.class);
    ledger.hire(2, MILLISECOND);
    ledger.rejectOn(_ -> true);
    List<Sent> parked = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      parked.add(shop.producers.getFirst().send("poison" + i, "order"));
    }
    shop.run(40);
    assertThat(shop.cursorOf(lane).parked()).hasSize(80);
    ledger.throwOn(SpentIsolationTest::isStuck);
    shop.producers.getFirst().send("shop", "stuck");
    shop.run(3);
    shop.admin.split(lane.id(), 2);
    var cursor = shop.cursorOf(lane);
    for (var it : cursor.parked()) {
      shop.admin.call(
          new Operation.ReleaseSubKey(lane.id(), cursor.group(), it.id(), 0), Result.Done.class);
    }
    shop.run(15);

    assertThat(parked.stream().filter(ledger::hasHandled).count()).isEqualTo(80);
    assertThatOnlyItWaits();
  }

  private void assertThatOnlyItWaits() {
    ledger.group.mayPass(SpentIsolationTest::isStuck);
    shop.admin.call(new Operation.PassStuck(Shop.TOPIC, "ledger", true), Result.Done.class);
    Traffic others = shop.merchants(Shop.keysIn(Range.ALL, 1_000)).burst(1_000);
    shop.run(15);

    assertThat(others.sends().stream().filter(ledger::hasHandled).count()).isEqualTo(1_000);
    assertThat(shop.cursorOf(lane).slices()).filteredOn(it -> it.range().width() == 1).hasSize(1);
    ledger.throwOn(_ -> false);
    shop.close();
  }
}
