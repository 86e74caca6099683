package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.sim.cluster.Trap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the front of a group's lineage costs anything. Cost is counted in frames between nodes. */
class LongLineageTest {
  private final Shop shop = Shop.byHand(3, 1);
  private LaneInfo open = shop.startingLanes.getFirst();

  @Test
  void aForgottenGroupCostsNoMoreAsItFallsBehindAndCanStillCatchUp() {
    Crew forgotten = shop.crew("forgotten", GroupSettings.DEFAULT);
    holdSales(5);
    long early = framesIn(10);
    holdSales(55);

    assertThat(framesIn(10)).isLessThan(early * 5 / 4);
    long start = shop.world.now();
    forgotten.hire(1, 20_000).awaitCaughtUp();
    assertThat(shop.world.now() - start).isLessThan(15 * SECOND);
    shop.close();
  }

  @Test
  void aBranchThatIsStuckHoldsUpNoOtherBranch() {
    Crew ledger = shop.ledger(2, 20_000);
    List<LaneInfo> halves = shop.admin.split(open.id(), 2);
    String stuck = Shop.keysIn(halves.getFirst().range(), 1).getFirst();
    ledger.throwOn(delivery -> delivery.message().key().equals(stuck));
    shop.merchant(stuck).burst(1);
    shop.run(1);
    for (LaneInfo half : halves) {
      open = half;
      holdSales(10);
    }
    Traffic other = shop.merchants(Shop.keysIn(halves.getLast().range(), 20)).burst(100);
    shop.run(1);

    assertThat(other.sends()).allMatch(ledger::hasHandled);
    ledger.throwOn(_ -> false);
    shop.close();
  }

  private void holdSales(int count) {
    for (int i = 0; i < count; i++) {
      shop.merchants(Shop.keysIn(open.range(), 20)).burst(5);
      open = shop.admin.merge(shop.admin.split(open.id(), 8));
    }
    shop.run(5);
  }

  private long framesIn(int seconds) {
    Trap frames = shop.cluster.aim().atPeerFrame(_ -> true).always();
    shop.run(seconds);
    frames.disarm();
    return frames.count();
  }
}
