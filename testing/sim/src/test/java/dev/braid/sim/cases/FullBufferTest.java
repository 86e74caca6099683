package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Poison messages that are together as large as the only worker's buffer. */
class FullBufferTest {
  @Test
  void otherKeysAreStillDelivered() {
    Shop shop = Shop.byHand(3, 8);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 2 << 20);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(1, limits, 0, MILLISECOND);
    ledger.throwOn(it -> it.message().key().equals("buggy"));
    for (int i = 0; i < 3; i++) {
      shop.producers.getFirst().send("buggy", "order" + i, 900_000);
      shop.run(2);
    }
    Traffic others = shop.everyone().burst(100);
    shop.run(120);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }

  @ParameterizedTest(name = "{0} bytes")
  @ValueSource(ints = {786_000, 800_000, 1_000_000})
  void oneThatFitsTheBufferDelaysNoOtherKey(int bytes) {
    Shop shop = Shop.byHand(3, 1);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 1 << 20);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(1, limits, 0, MILLISECOND);
    ledger.throwOn(it -> it.message().key().equals("buggy"));
    shop.producers.getFirst().send("buggy", "order", bytes);
    Traffic others = shop.everyone().ofBytes(100).at(10);
    shop.run(40);
    ledger.throwOn(_ -> false);
    shop.close();

    assertThat(others.deliveriesTo(ledger).longest()).isLessThan(3_000);
  }

  /** It is taken alone, and leaves too little room for another message, or none. */
  @ParameterizedTest(name = "{1} of {0} bytes, {2} workers")
  @CsvSource({"523000, 1, 1", "600000, 1, 1", "600000, 1, 2", "600000, 3, 1"})
  void oneThatTakesTheWholeBufferDelaysNoOtherKey(int bytes, int failing, int workers) {
    Shop shop = Shop.byHand(3, 4);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 512 << 10);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(workers, limits, 0, MILLISECOND);
    List<Long> attemptedAt = new ArrayList<>();
    ledger.throwOn(
        it -> {
          if (it.message().key().equals("buggy0")) {
            attemptedAt.add(shop.world.now());
          }
          return it.message().key().startsWith("buggy");
        });
    Traffic others = shop.everyone().ofBytes(2_000).at(20);
    for (int i = 0; i < failing; i++) {
      shop.producers.getFirst().send("buggy" + i, "order", bytes);
      shop.producers.getFirst().send("buggy" + i, "order", 100);
    }
    shop.run(60);
    attemptedAt.add(shop.world.now());
    ledger.throwOn(_ -> false);
    shop.close();

    assertThat(others.deliveriesTo(ledger).longest()).isLessThan(1_000);
    assertThat(attemptedAt).as("it backs off").hasSizeLessThan(40);
    for (int i = 1; i < attemptedAt.size(); i++) {
      assertThat(attemptedAt.get(i) - attemptedAt.get(i - 1)).isLessThan(6_000 * MILLISECOND);
    }
  }

  /** At most 32 messages of a lane are isolated. */
  @ParameterizedTest(name = "beside {0} failing")
  @ValueSource(ints = {31, 32})
  void oneThatTakesTheWholeBufferDelaysNoOtherLane(int failing) {
    Shop shop = Shop.byHand(3, 2);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 512 << 10);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(1, limits, 0, MILLISECOND);
    ledger.throwOn(it -> it.message().subKey().equals("bad"));
    LaneInfo lane = shop.startingLanes.getFirst();
    List<String> keys = Shop.keysIn(lane.range(), 60);
    shop.merchants(keys).ofBytes(100).at(50);
    Traffic others =
        shop.merchants(Shop.keysIn(shop.startingLanes.getLast().range(), 20)).ofBytes(2_000).at(20);
    for (String key : keys.subList(0, failing)) {
      shop.producers.getFirst().send(key, "bad");
      shop.run(2);
    }
    assertThat(shop.cursorOf(lane).slices())
        .filteredOn(it -> it.range().width() == 1)
        .hasSize(failing);
    long start = shop.world.now();
    shop.producers.getFirst().send(keys.getLast(), "bad", 600_000);
    shop.run(60);
    ledger.throwOn(_ -> false);
    shop.close();

    assertThat(others.deliveriesTo(ledger).since(start).longest()).isLessThan(1_000);
  }

  /** It is evicted before its third attempt, and one worker is always the lighter. */
  @Test
  void oneThatFillsTheBufferStillGoesToASecondWorker() {
    Shop shop = Shop.byHand(3, 4);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 1 << 20);
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT)
            .hire(1, limits, 0, 20_000)
            .hire(1, limits, 0, 10 * MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 3), Result.Done.class);
    shop.everyone().ofBytes(100).at(100);
    shop.run(5);
    ledger.throwOn(it -> it.message().key().equals("buggy"));
    shop.producers.getFirst().send("buggy", "order", 1_048_500);
    shop.run(20);
    ledger.rejectOn(it -> it.message().key().equals("buggy"));
    shop.run(40);

    assertThat(shop.marks("group.parked")).isEqualTo(1);
  }

  /**
   * It fits only in an empty buffer, and the others wait seconds between attempts. With 32 of those
   * its slice stays whole, and goes with it to the broken worker and back.
   */
  @ParameterizedTest(name = "beside {0} failing")
  @ValueSource(ints = {1, 32})
  void oneThatWaitsForRoomDelaysNoOtherLane(int failing) {
    Shop shop = Shop.byHand(3, 2);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 1 << 20);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(2, limits, 0, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 3), Result.Done.class);
    ledger.rejectOn(it -> it.message().subKey().equals("bad"));
    ledger.workers.getLast().accepting(_ -> false).throwing(_ -> new Exception("no database"));
    LaneInfo lane = shop.startingLanes.getFirst();
    List<String> keys = Shop.keysIn(lane.range(), 60);
    shop.merchants(keys).ofBytes(100).at(50);
    Traffic others =
        shop.merchants(Shop.keysIn(shop.startingLanes.getLast().range(), 20)).ofBytes(100).at(50);
    for (String key : keys.subList(0, failing)) {
      shop.producers.getFirst().send(key, "bad");
      shop.run(2);
    }
    assertThat(shop.cursorOf(lane).slices())
        .filteredOn(it -> it.range().width() == 1)
        .hasSize(failing);
    long start = shop.world.now();
    shop.producers.getFirst().send(keys.getLast(), "bad", 900_000);
    shop.run(30);
    ledger.throwOn(_ -> false);
    shop.close();

    assertThat(others.deliveriesTo(ledger).since(start).longest()).isLessThan(1_000);
  }

  /** They take turns in the buffer, so each is evicted after two attempts. */
  @ParameterizedTest(name = "{0} workers")
  @ValueSource(ints = {1, 2, 3})
  void theyAreDeadLettered(int workers) {
    Shop shop = Shop.byHand(3, 1);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 2 << 20);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(workers, limits, 0, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 8), Result.Done.class);
    ledger.rejectOn(it -> it.message().key().equals("buggy"));
    shop.everyone().at(20);
    for (int i = 0; i < 12; i++) {
      shop.producers.getFirst().send("buggy", "order" + i, 900_000);
    }
    shop.run(300);

    assertThat(shop.cursorOf(shop.startingLanes.getFirst()).parked()).hasSize(12);
  }
}
