package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Range;
import dev.braid.sim.cluster.SimNode;
import org.junit.jupiter.api.Test;

/**
 * All of a log's lanes have fallen out of memory, and take turns at a slow disk. They catch up only
 * if their reads grow, however long each waits for its turn.
 */
class ManyBacklogsTest {
  private static final int MESSAGES_PER_SECOND = 3_000;

  @Test
  void aGroupCatchesUpThoughEachLaneWaitsLongForItsTurnToRead() {
    Shop shop = Shop.byHand(3, 96);
    shop.cluster.nodes().forEach(node -> node.machine().disk().readTime(100 * MILLISECOND, 0));
    Crew ledger = shop.ledger(2, 20_000);
    Traffic traffic =
        shop.merchants(Shop.keysIn(Range.ALL, 2_000)).ofBytes(4_000).at(MESSAGES_PER_SECOND);
    shop.run(1);

    ledger.workers.forEach(worker -> worker.setPaused(true));
    shop.run(2);
    ledger.workers.forEach(worker -> worker.setPaused(false));
    shop.run(20);

    assertThat(traffic.count() - ledger.group.handled().size())
        .isLessThan(MESSAGES_PER_SECOND / 10);
  }

  /** At six reads at a time in each log, they would take over 15 s. */
  /** A tick tends only some of so many. */
  @Test
  void everyOneOfALogsThousandsOfLanesGetsAWorkerAndThenAnother() {
    Shop shop = Shop.byHand(1, 2_500);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Traffic traffic = shop.merchants(Shop.keysIn(Range.ALL, 5_000)).ofBytes(10).burst(5_000);
    ledger.hire(1, 20_000);
    shop.run(3);
    assertThat(traffic.sends()).allMatch(ledger::hasHandled);

    ledger.workers.getFirst().crash();
    ledger.hire(1, 20_000);
    traffic.burst(5_000);
    shop.run(8);
    assertThat(traffic.sends()).hasSize(10_000).allMatch(ledger::hasHandled);
  }

  @Test
  void lanesWithAMessageOrTwoShareTheirTurns() {
    Shop shop = Shop.byHand(3, 1_500);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Traffic traffic = shop.merchants(Shop.keysIn(Range.ALL, 3_000)).ofBytes(10).burst(3_000);
    shop.run(2);
    shop.cluster.nodes().forEach(node -> node.machine().kill());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.run(10);
    shop.cluster.nodes().forEach(node -> node.machine().disk().readTime(300 * MILLISECOND, 0));

    ledger.hire(1, 20_000);
    shop.run(6);

    assertThat(traffic.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }
}
