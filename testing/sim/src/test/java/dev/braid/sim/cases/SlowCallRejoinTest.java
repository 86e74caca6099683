package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Isolated slices must rejoin once their trouble is over, since they count towards limits.
 *
 * <p>Trigger: a handler with concurrent calls of 100 ms, and steady traffic that loads its workers
 * lightly. Some call is then always under way.
 *
 * <p>Cause: {@code LaneDelivery.rejoin} stops the lane for 20 ms, and gives up unless every joining
 * slice has handled all that it was sent by then. That seldom happens, and {@code Balancer} tries
 * the same run again for ever. At 32 isolated slices {@code Failures.decide} isolates no more, and
 * at 64 {@code DeadLetters.beginReplay} begins no more replays.
 */
class SlowCallRejoinTest {
  private final Shop shop = Shop.byHand(3, 1);

  @ParameterizedTest(name = "calls of {0} ms")
  @ValueSource(ints = {5, 100})
  void everyReleasedSubKeyIsReplayed(int callMillis) {
    Crew ledger = hire(callMillis);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 2), Result.Done.class);
    ledger.rejectOn(delivery -> delivery.message().key().equals("buggy"));
    shop.everyone().at(200);
    List<Sent> bad = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      bad.add(shop.producers.getFirst().send("buggy", "order" + i));
      shop.run(2);
    }
    shop.cluster.await("all are parked", () -> cursor().parked().size() == 80);

    ledger.throwOn(_ -> false);
    for (ParkedSubKey parked : cursor().parked()) {
      shop.admin.call(
          new Operation.ReleaseSubKey(
              shop.startingLanes.getFirst().id(), cursor().group(), parked.id(), 0),
          Result.Done.class);
    }
    shop.run(300);

    assertThat(bad.stream().filter(it -> !ledger.hasHandled(it)).count())
        .as("released 300 s ago and not replayed, with %d slices", cursor().slices().size())
        .isZero();
  }

  /** Forty messages, one after another, each fail for two seconds and are then handled. */
  @ParameterizedTest(name = "calls of {0} ms")
  @ValueSource(ints = {5, 100})
  void isolatedSlicesRejoinOnceNothingFails(int callMillis) {
    Crew ledger = hire(callMillis);
    Set<String> failing = new HashSet<>();
    ledger.throwOn(delivery -> failing.contains(delivery.message().subKey()));
    shop.everyone().at(200);
    for (int i = 0; i < 40; i++) {
      failing.add("flaky" + i);
      shop.producers.getFirst().send("merchant" + i, "flaky" + i);
      shop.run(2);
      failing.clear();
      shop.run(1);
    }
    shop.run(120);

    assertThat(cursor().stuck()).isEmpty();
    assertThat(cursor().slices().stream().filter(it -> it.range().width() == 1).count())
        .as("isolated slices, two minutes after the last failure")
        .isZero();
  }

  private Crew hire(int callMillis) {
    return shop.crew("ledger", GroupSettings.DEFAULT)
        .hire(3, SimWorker.limits(1, 256), callMillis * MILLISECOND, 0);
  }

  private NodeReport.OfCursor cursor() {
    return shop.cursorOf(shop.startingLanes.getFirst());
  }
}
