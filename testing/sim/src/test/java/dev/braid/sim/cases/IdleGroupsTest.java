package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** A leader's work is measured by what it allocates, which a busy machine does not change. */
class IdleGroupsTest {
  @Test
  void behindASealTheyCostEachCommitNoMoreThanInProportion() {
    long few = costOfCommits(10);

    assertThat(costOfCommits(100)).isLessThan(10 * few);
  }

  private static long costOfCommits(int groups) {
    Shop shop = Shop.byHand(1, 1);
    for (int i = 0; i < groups; i++) {
      shop.admin.call(
          new Operation.EnsureGroup(Shop.TOPIC, "g" + i, GroupSettings.DEFAULT), Result.Done.class);
    }
    shop.everyone().at(100);
    shop.run(1);
    shop.admin.split(shop.startingLanes.getFirst().id(), 8);
    shop.run(1);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    shop.run(1);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
