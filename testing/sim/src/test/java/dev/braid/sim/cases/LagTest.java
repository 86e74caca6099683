package dev.braid.sim.cases;

import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that starts at a time lags by only what it is owed, even before a worker has run. */
class LagTest {
  private static final LogSettings SMALL_SEGMENTS =
      new LogSettings(1 << 20, 32_768, 1 << 16, 100 << 20, 1 << 20, false);

  private final Shop shop =
      new Shop(3, 1, TopicSettings.DEFAULT.withSplitting(false), SMALL_SEGMENTS, Tuning.DEFAULT);
  private final LaneInfo lane = shop.startingLanes.getFirst();
  private final Traffic traffic = shop.everyone();

  /** The larger messages fill several segments, so that the time's index is only on disk. */
  @ParameterizedTest(name = "later messages of {0} bytes")
  @ValueSource(ints = {16, 16_000})
  void afterASeek(int valueBytes) {
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    traffic.burst(1_500);
    shop.run(10);
    long millis = shop.world.wallMillis();
    ledger.group.owedSince(shop.world.now());
    for (int i = 0; i < 30; i++) {
      traffic.ofBytes(valueBytes).burst(10);
      shop.run(0.01);
    }
    shop.admin.call(new Operation.SeekGroup(TOPIC, "ledger", millis), Result.Done.class);
    shop.run(2);

    assertThat(shop.cursorOf(lane).lagMessages()).isEqualTo(300);
    assertThat(shop.cursorOf(lane).lagMillis()).isBetween(2_000L, 3_000L);
    ledger.hire(2, 20_000);
    shop.close();
    assertThat(ledger.group.handled()).hasSize(300);
  }

  @Test
  void aDeadLetterIsOwedFromItsReleaseThroughAFailover() {
    Crew ledger = shop.ledger(1, 20_000);
    ledger.throwOn(_ -> true);
    shop.admin.call(new Operation.SetDeadLetters(TOPIC, "ledger", "dead", 0), Result.Done.class);
    var bad = shop.producers.getFirst().send("shop", "bad");
    shop.run(3);
    int group = shop.cursorOf(lane).group();
    shop.admin.call(new Operation.DeadLetterMessage(lane.id(), group, bad.id()), Result.Done.class);
    shop.run(30);
    ledger.workers.removeFirst().crash();
    assertThat(shop.cursorOf(lane).lagMillis()).isZero();

    long parked = shop.cursorOf(lane).parked().getFirst().id();
    shop.admin.call(new Operation.ReleaseSubKey(lane.id(), group, parked, 0), Result.Done.class);
    shop.run(70);
    assertThat(shop.cursorOf(lane).lagMillis()).isBetween(69_000L, 72_000L);
    for (var node : shop.cluster.nodes()) {
      node.machine().kill();
      node.start();
      shop.cluster.awaitWhole();
    }
    assertThat(shop.cursorOf(lane).lagMillis()).isGreaterThan(60_000);

    ledger.hire(1, 20_000);
    ledger.throwOn(_ -> false);
    shop.close();
    shop.cluster.await("it has no lag", () -> shop.cursorOf(lane).lagMillis() == 0);
  }

  @Test
  void aTimeThatIsYetToComeMeansTheEnd() {
    traffic.burst(500);
    shop.run(2);
    shop.crew("ledger", new GroupSettings(shop.world.wallMillis() + 60_000, true));
    assertThat(shop.cursorOf(lane).lagMessages()).isZero();

    traffic.burst(20);
    shop.run(2);
    assertThat(shop.cursorOf(lane).lagMessages()).isEqualTo(20);
  }
}
