package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every clock goes back by years: because it was wrong, or because it is now. Nodes cannot tell
 * which. A group that starts at a time must be exact after the first, and skip nothing after
 * either.
 */
class ClocksGoBackTest {
  private static final long YEARS = Duration.ofDays(20 * 365).toMillis();

  private final Shop shop = Shop.byHand(3, 3);

  enum Meanwhile {
    NOTHING,
    SPLIT,
    RESTART
  }

  @ParameterizedTest
  @EnumSource
  void aStartIsExactOnceClocksThatWereAheadAreRight(Meanwhile meanwhile) {
    setClocks(YEARS);
    send();
    setClocks(0);
    send();
    switch (meanwhile) {
      case NOTHING -> {}
      case SPLIT -> shop.openLanes().forEach(lane -> shop.admin.split(lane.id(), 3));
      case RESTART -> {
        shop.cluster.nodes().forEach(node -> node.machine().kill());
        shop.cluster.nodes().forEach(SimNode::start);
        shop.cluster.awaitWhole();
      }
    }
    send();
    long start = shop.world.wallMillis();
    long startNanos = shop.world.now();
    List<Sent> later = send();

    assertThat(readFrom(start, startNanos)).containsExactlyInAnyOrderElementsOf(later);
    assertThat(later.getFirst().stored().orElseThrow().timeMillis())
        .isCloseTo(start, within(2_000L));
  }

  @Test
  void aStartFromWhileTheyWereAheadSkipsNothingLater() {
    setClocks(YEARS);
    long start = shop.world.wallMillis();
    List<Sent> later = send();
    setClocks(0);
    later.addAll(send());

    assertThat(readFrom(start)).containsAll(later);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartFromBeforeTheyFellBehindSkipsNothingLater(boolean putRight) {
    long start = shop.world.wallMillis();
    setClocks(-YEARS);
    List<Sent> later = send();
    setClocks(putRight ? 0 : -YEARS);
    later.addAll(send());
    assertThat(readFrom(start)).containsAll(later);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 7_000, 1})
  void aTrueTimeAtWhichTheyWereDaysBehindSkipsNothingLater(int days) {
    setClocks(-Duration.ofDays(days).toMillis());
    long start = shop.world.wallMillis();
    List<Sent> later = send();
    shop.run(60);
    setClocks(0);
    later.addAll(send());

    assertThat(readFrom(start)).containsAll(later);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void aLogsTimeNeverGoesBack(int daysAhead) {
    setClocks(Duration.ofDays(daysAhead).toMillis());
    send();
    setClocks(0);
    send();

    for (LaneInfo lane : shop.openLanes()) {
      assertThat(shop.admin.read(lane.id()).stream().map(Delivery::logTimeMillis).toList())
          .isSorted();
      if (daysAhead < 30) {
        assertThat(shop.admin.read(lane.id())).map(Delivery::timeMillis).isSorted();
      }
    }
  }

  @Test
  void norDoesASubKeysAcrossLogsOrInAReplayOfItsDeadLetters() {
    List<Delivery> got = new ArrayList<>();
    Crew ledger = shop.ledger(2, 20_000);
    ledger.workers.forEach(worker -> worker.observedBy(got::add));
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 2), Result.Done.class);
    Traffic order = shop.merchant("shop").ofOneOrder("order");
    setClocks(YEARS);
    order.burst(1);
    shop.run(1);
    setClocks(0);
    LaneInfo first = shop.lanesOf("shop").getFirst();
    LaneInfo lane = shop.admin.move(first.id(), first.log() % 3 + 1);
    ledger.rejectOn(it -> it.message().subKey().equals("order"));
    order.burst(1);
    shop.everyone().at(10);
    shop.cluster.await("it is parked", () -> !shop.cursorOf(lane).parked().isEmpty());
    ledger.throwOn(_ -> false);
    var cursor = shop.cursorOf(lane);
    shop.run(1);
    shop.admin.call(
        new Operation.ReleaseSubKey(lane.id(), cursor.group(), cursor.parked().getFirst().id(), 0),
        Result.Done.class);
    shop.run(2);
    order.burst(1);
    shop.close();

    got.removeIf(it -> !it.message().subKey().equals("order"));
    assertThat(got).map(Delivery::lane).containsExactly(first.id(), Delivery.REPLAYED, lane.id());
    assertThat(got).map(Delivery::logTimeMillis).isSorted();
    assertThat(got.get(1).timeMillis()).isCloseTo(shop.world.wallMillis(), within(600_000L));
  }

  @Test
  void clocksThatWereWrongBothWaysSkipNothing() {
    long start = shop.world.wallMillis();
    List<Sent> later = send();
    for (long skew : new long[] {YEARS, -YEARS, 0}) {
      setClocks(skew);
      later.addAll(send());
    }

    assertThat(readFrom(start)).containsAll(later);
  }

  @Test
  void aBootWithoutTheTimeChangesNoTimestamp() {
    long start = shop.world.wallMillis();
    shop.cluster.nodes().forEach(node -> node.machine().skewWallClock(-YEARS));
    shop.run(60);
    List<Sent> sent = send();
    setClocks(0);

    assertThat(readFrom(start)).containsAll(sent);
    assertThat(sent.getFirst().stored().orElseThrow().timeMillis()).isGreaterThan(start);
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * 3_600_000, 2 * 86_400_000, Long.MAX_VALUE / 2})
  void aStartInTheFutureMeansTheEnd(long aheadMillis) {
    setClocks(YEARS);
    setClocks(0);
    send();

    assertThat(readFrom(shop.world.wallMillis() + aheadMillis)).isEmpty();
  }

  @ParameterizedTest(name = "by a seek: {0}")
  @ValueSource(booleans = {false, true})
  void soDoesTheLatestStartOfAll(boolean seeks) {
    setClocks(YEARS);
    setClocks(0);
    send();
    if (seeks) {
      shop.admin.call(
          new Operation.EnsureGroup(Shop.TOPIC, "ledger", GroupSettings.DEFAULT),
          Result.Done.class);
      shop.admin.call(
          new Operation.SeekGroup(Shop.TOPIC, "ledger", Long.MAX_VALUE), Result.Done.class);
    }
    Crew crew = shop.crew("ledger", new GroupSettings(Long.MAX_VALUE, true));
    crew.hire(2, 20_000);

    List<Sent> later = send();

    assertThat(crew.group.handled()).containsExactlyInAnyOrderElementsOf(later);
  }

  @Test
  void aGroupThatExistsIsNotRefusedForItsStart() {
    var settings = new GroupSettings(shop.world.wallMillis(), true);
    Crew crew = shop.crew("ledger", settings);
    setClocks(-YEARS);
    List<Sent> later = send();
    crew.hire(2, 20_000);
    shop.run(10);

    assertThat(crew.group.handled()).containsAll(later);
  }

  private void setClocks(long skewMillis) {
    shop.cluster.nodes().forEach(node -> node.machine().skewWallClock(skewMillis));
    shop.run(200);
  }

  private List<Sent> send() {
    shop.run(1);
    Traffic traffic = shop.everyone().at(50);
    shop.run(2);
    traffic.stop();
    shop.run(3);
    assertThat(traffic.sends()).isNotEmpty().allMatch(Sent::isSaved);
    return new ArrayList<>(traffic.sends());
  }

  private List<Sent> readFrom(long startMillis) {
    return readFrom(startMillis, 0);
  }

  private List<Sent> readFrom(long startMillis, long owedSinceNanos) {
    Crew crew = shop.crew("ledger", new GroupSettings(startMillis, true));
    crew.group.owedSince(owedSinceNanos);
    crew.hire(2, 20_000);
    shop.run(10);
    return crew.group.handled();
  }
}
