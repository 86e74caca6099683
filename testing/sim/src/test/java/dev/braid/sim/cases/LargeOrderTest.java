package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An order has a minute's work for one call, among workers that make 16 calls at once. */
class LargeOrderTest {
  private static final int CALL_MILLIS = 200;

  private Shop shop = Shop.byHand(3, 1);
  private Crew ledger;
  private Traffic others;

  @ParameterizedTest(name = "{0} large orders")
  @ValueSource(ints = {1, 2, 8})
  void aDeployWaitsForNoOrderAndRepeatsNothing(int orders) {
    open(1);
    IntStream.range(0, orders).forEach(i -> order(i).burst(300));
    shop.run(10);
    SimWorker old = ledger.workers.getFirst();
    hire(1);
    old.leave();
    shop.run(4 * CALL_MILLIS / 1000.0);

    assertThat(old.isStopped()).isTrue();
    closeWithNobodyHeldUp();
  }

  @Test
  void anOrderThatHasItsOwnSliceIsHandedOverAgainAndThenRejoins() {
    open(1);
    order(0).burst(300);
    for (int deploy = 0; deploy < 3; deploy++) {
      shop.run(10);
      SimWorker old = ledger.workers.getLast();
      hire(1);
      old.leave();
      shop.run(4 * CALL_MILLIS / 1000.0);
      assertThat(old.isStopped()).isTrue();
    }
    shop.run(90);

    assertThat(shop.cursorOf(shop.startingLanes.getFirst()).slices()).hasSize(1);
    closeWithNobodyHeldUp();
  }

  @ParameterizedTest(name = "{0} orders, each at {1} a second")
  @CsvSource({"1, 100000", "1, 2000", "1, 100", "3, 100", "1, 20"})
  void noLaneIsSealedBehindAnOrder(int orders, int perSecond) {
    shop = new Shop(3, 1);
    open(4);
    var large = IntStream.range(0, orders).mapToObj(i -> order(i).at(perSecond)).toList();
    shop.run(400.0 / perSecond);
    large.forEach(Traffic::stop);
    shop.run(10);

    assertThat(shop.seals()).isEmpty();
    closeWithNobodyHeldUp();
  }

  @Test
  void aSaleWaitsForAnEarlierOrderBeforeItSplits() {
    shop = new Shop(3, 1);
    open(4);
    order(0).burst(100);
    shop.run(3);
    shop.merchant("sale").at(100);
    shop.run(10);
    assertThat(shop.seals()).isEmpty();

    shop.run(30);
    assertThat(shop.seals()).isNotEmpty();
    shop.close();
    assertThat(others.deliveriesTo(ledger).longest()).isLessThan(3_000);
  }

  /** The orders grow meanwhile, and the checker watches order and overlap. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void queuesChangeHandsBesideFailovers(int seed) {
    TopicSettings settings = TopicSettings.DEFAULT.withSplitting(seed % 3 == 0);
    shop = new Shop(seed, 3, 1, settings, LogSettings.DEFAULT, Tuning.DEFAULT);
    Dice dice = shop.world.dice().fork();
    boolean failsOver = seed % 2 == 0;
    ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    var limits = SimWorker.limits(dice.pick(List.of(1, 3)), dice.pick(List.of(4, 16, 64)));
    ledger.hire(1, limits, 50 * MILLISECOND, 0);
    shop.everyone().at(20);
    for (int deploy = 0; deploy < 5; deploy++) {
      for (int i = dice.between(1, 3); i > 0; i--) {
        order(dice.between(0, 5)).at(2).burst(dice.between(20, 200));
      }
      shop.run(dice.nextDouble());
      SimWorker old = ledger.workers.getLast();
      ledger.hire(1, limits, 50 * MILLISECOND, 0);
      old.leave();
      if (failsOver && deploy == 2) {
        shop.run(0.1 + dice.nextDouble() / 10);
        SimNode leader = shop.cluster.leaderOf(shop.lanesOf("wholesaler").getFirst().log());
        leader.machine().kill();
        shop.run(5);
        leader.start();
      }
      shop.run(1);
    }
    shop.close();

    assertThat(shop.marks("group.queue_left")).isPositive();
    if (!failsOver) {
      assertNothingWasRepeated();
    }
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 12);
  }

  private void open(int workers) {
    ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    hire(workers);
    others = shop.everyone().ofOrdersAtOnce(1_000_000).at(20);
    shop.run(15);
  }

  private void hire(int workers) {
    ledger.hire(workers, SimWorker.limits(1, 16), CALL_MILLIS * MILLISECOND, 0);
  }

  private Traffic order(int number) {
    return shop.merchant("wholesaler").ofOneOrder("large" + number);
  }

  private void closeWithNobodyHeldUp() {
    shop.run(90);
    shop.close();
    assertThat(others.deliveriesTo(ledger).longest()).isLessThan(6 * CALL_MILLIS);
    assertNothingWasRepeated();
  }

  private void assertNothingWasRepeated() {
    assertThat(ledger.workers.stream().flatMap(it -> it.handled().stream()))
        .doesNotHaveDuplicates();
  }
}
