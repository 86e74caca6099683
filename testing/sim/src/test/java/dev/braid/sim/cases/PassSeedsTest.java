package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Dice;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A group passes its stuck orders, while lanes split and merge, nodes and workers crash, and an
 * operator parks, releases and mends orders. In the end it is owed every message, in order.
 */
class PassSeedsTest {
  private static final int ORDERS = 8;

  private final Set<String> broken = new HashSet<>();
  private Shop shop;
  private Crew ledger;
  private Dice dice;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("braid.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsSkippedOrReordered(long seed) {
    TopicSettings settings =
        TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1));
    shop = new Shop(seed, 3, 1, settings, LogSettings.DEFAULT, Tuning.DEFAULT);
    dice = shop.world.dice().fork();
    ledger = shop.crew("ledger", GroupSettings.DEFAULT.withStrict(seed % 4 != 0));
    ledger.group.mayPass(it -> it.message().subKey().startsWith("bad"));
    shop.admin.call(new Operation.PassStuck(Shop.TOPIC, "ledger", true), Result.Done.class);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 0), Result.Done.class);
    hire(1 + (int) (seed % 3));
    Traffic others = shop.everyone().at(20);
    for (int i = 0; i < ORDERS; i++) {
      broken.add("bad" + i);
      shop.merchant("shop" + i / 2).ofOneOrder("bad" + i).at(1);
    }

    for (int step = 0; step < 60; step++) {
      act();
      shop.run(dice.pick(List.of(0.005, 0.1, 0.5, 2.0)));
    }

    others.stop();
    shop.cluster.await(
        "other keys are handled", () -> others.sends().stream().allMatch(ledger::hasHandled));
    assertThat(shop.marks("group.passed")).isPositive();
    broken.clear();
    for (int round = 0; round < 30; round++) {
      operate(0, 1);
      shop.run(1);
    }
    shop.close();
  }

  private void hire(int workers) {
    ledger.hire(workers, MILLISECOND);
    ledger.throwOn(it -> broken.contains(it.message().subKey()));
  }

  private void act() {
    List<LaneInfo> open = shop.openLanes();
    switch (dice.nextInt(10)) {
      case 0, 1 -> {
        if (open.size() < 4) {
          shop.admin.split(dice.pick(open).id(), 2);
        } else {
          shop.admin.merge(open.subList(dice.nextInt(3), 4));
        }
      }
      case 2 -> {
        SimNode node = dice.pick(shop.cluster.nodes());
        node.machine().losePower();
        node.start();
        shop.cluster.awaitWhole();
      }
      case 3 -> {
        ledger.workers.removeFirst().crash();
        hire(1);
      }
      case 4 -> broken.remove("bad" + dice.nextInt(ORDERS));
      case 5 -> broken.add("bad" + dice.nextInt(ORDERS));
      default -> operate(0.15, 0.3);
    }
  }

  private void operate(double parkChance, double releaseChance) {
    for (SimNode node : shop.cluster.nodes()) {
      for (NodeReport.OfLane lane : node.broker().report().lanes()) {
        for (NodeReport.OfCursor cursor : lane.cursors()) {
          cursor.stuck().stream()
              .filter(_ -> dice.chance(parkChance))
              .map(
                  it ->
                      new Operation.DeadLetterMessage(
                          lane.lane(), cursor.group(), it.failure().id()))
              .forEach(it -> shop.admin.start(it, _ -> {}));
          cursor.parked().stream()
              .filter(_ -> dice.chance(releaseChance))
              .map(it -> new Operation.ReleaseSubKey(lane.lane(), cursor.group(), it.id(), 0))
              .forEach(it -> shop.admin.start(it, _ -> {}));
        }
      }
    }
  }
}
