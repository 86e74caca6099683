package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A seal redirects every producer, so a steady load must cause none, and lateness only a few. */
@Execution(ExecutionMode.CONCURRENT)
class ChurnTest {
  private Shop shop;
  private int attempts;

  @Test
  void lanesThatWereShedDoNotAskToGoHomeUnderTheSameLoad() {
    open(6, 48);
    shop.everyone().at(1_800);
    slowOneLeaderFor(0.9);

    attempts = 0;
    shop.run(15);
    shop.close();

    assertThat(attempts).isZero();
  }

  @Test
  void aLaneThatItsHomeDeclinesAsksEverLessOften() {
    open(6, 48);
    shop.everyone().at(1_800);
    slowOneLeaderFor(5);
    shop.run(15);

    attempts = 0;
    shop.run(10);
    shop.close();

    assertThat(attempts).as("of 8 lanes").isLessThanOrEqualTo(2 * 8);
  }

  @Test
  void aLargeMerchantStaysSplitUntilItIsSmall() {
    open(12, 12);
    shop.ledger(12, 100_000);
    Traffic large = shop.merchant("large").ofOrdersAtOnce(100_000).at(500);
    shop.run(2);
    large.at(14_000);
    shop.run(1);

    large.at(2_400);
    shop.run(8);
    assertThat(shop.marks("seal.split")).isOne();
    assertThat(shop.lanesOf("large")).hasSizeGreaterThan(3);

    large.at(200);
    shop.run(12);
    shop.close();
    assertThat(shop.hasItsStartingRanges()).isTrue();
  }

  /** With the controller down, each log believes that the others are as quick as they were. */
  @Test
  void aNodeWhoseSealsAreCalledOffBeginsFew() {
    open(7, 7 * 16);
    shop.everyone().at(2_100);
    shop.run(3);
    killTheController();
    shop.cluster.nodes().forEach(it -> it.machine().disk().syncTime(60 * MILLISECOND));
    Map<Machine, List<Long>> begun = new HashMap<>();
    shop.world.watch(
        (node, line) -> {
          if (line.contains("sealing: ")) {
            begun.computeIfAbsent(node, _ -> new ArrayList<>()).add(shop.world.now());
          }
        });

    shop.run(15);

    assertThat(begun.values()).isNotEmpty().allSatisfy(ChurnTest::assertOneRoundAndThenTrials);
  }

  /** Only after a long rest may a node begin many seals at once again. */
  private static void assertOneRoundAndThenTrials(List<Long> times) {
    List<Long> rounds = times.stream().distinct().toList();
    for (int i = 1; i < rounds.size(); i++) {
      if (rounds.get(i) - rounds.get(i - 1) < 6 * SECOND) {
        assertThat(times).containsOnlyOnce(rounds.get(i));
      }
      long end = rounds.get(i) + 10 * SECOND;
      assertThat(rounds.subList(i, rounds.size()))
          .filteredOn(at -> at < end)
          .hasSizeLessThanOrEqualTo(6);
    }
  }

  /** The controller's last news is that every log is quick. */
  @Test
  void noneOfManyLogsShedsWhenAllHaveSlowed() {
    open(12, 96);
    shop.everyone().at(1_800);
    shop.run(3);
    killTheController();

    shop.cluster
        .nodes()
        .forEach(it -> shop.world.network().impair(it.machine(), 15 * MILLISECOND, 0));
    shop.run(4);

    assertThat(attempts).isZero();
  }

  private void open(int nodes, int lanes) {
    shop = new Shop(nodes, lanes, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(3));
    shop.world.watch((_, line) -> attempts += line.contains("sealing: ") ? 1 : 0);
  }

  private void killTheController() {
    shop.admin.view().log(Ids.CONTROLLER_LOG).orElseThrow().voters().stream()
        .limit(2)
        .forEach(it -> shop.cluster.nodes().get(it.node() - 1).machine().kill());
  }

  private void slowOneLeaderFor(double seconds) {
    Machine leader = shop.cluster.leaderOf(shop.startingLanes.getFirst().log()).machine();
    shop.run(3);
    shop.world.network().impair(leader, 20 * MILLISECOND, 0);
    shop.run(seconds);
    shop.world.network().mend(leader);
    shop.run(1);
    assertThat(shop.marks("seal.move")).as("it shed").isPositive();
  }
}
