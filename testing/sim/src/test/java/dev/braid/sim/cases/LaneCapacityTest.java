package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node with one log has room for 8,000 lanes and 16,000 cursors, however they come about. */
class LaneCapacityTest {
  private static final String SCRATCH = "scratch";
  private static final int WAYS = 32;

  private final Shop shop = new Shop(1, 1);

  @Test
  void splitsByHandStopAtTheCapacity() {
    assertThat(splitsAccepted(create(7_900), 10)).isEqualTo(3);
  }

  @Test
  void alsoWhenTheyAreAskedForAtOnce() {
    List<Result> results = new ArrayList<>();
    for (LaneInfo lane : create(7_900).subList(0, 10)) {
      shop.admin.start(new Operation.SplitLane(lane.id(), WAYS), results::add);
    }
    shop.run(1);

    assertThat(results).hasSize(10).filteredOn(Result.Done.class::isInstance).hasSize(3);
  }

  @Test
  void aSplitIsChargedForItsGroups() {
    List<LaneInfo> lanes = create(10);
    assertThat(groupsAccepted(200)).isEqualTo(200);

    assertThat(splitsAccepted(lanes, 10)).isEqualTo(2);
  }

  @Test
  void aGroupIsChargedForTheLanesThatSplitsHaveMade() {
    assertThat(splitsAccepted(create(50), 50)).isEqualTo(50);
    shop.run(0.5);

    assertThat(groupsAccepted(15)).isLessThanOrEqualTo(16_000 / (50 * WAYS));
  }

  @Test
  void aHotKeyStillSplitsInAFullCluster() {
    shop.ledger(8, MILLISECOND);
    shop.everyone().at(100);
    shop.run(3); // Until the workers know what a message costs them.
    create(7_999);
    shop.merchant("hot").at(2_000);
    shop.run(1);

    assertThat(shop.lanesOf("hot")).hasSizeGreaterThan(1);
  }

  /** With so many groups there is room for 39 lanes, and every sale leaves some sealed. */
  @Test
  void oneTopicsSalesLeaveRoomForAnother() {
    Shop busy = new Shop(1, 1, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(1));
    busy.admin.createTopic("refunds", 1, TopicSettings.DEFAULT);
    for (int i = 0; i < 400; i++) {
      busy.admin.call(new Operation.EnsureGroup(Shop.TOPIC, "g" + i, GroupSettings.DEFAULT));
    }
    busy.ledger(8, MILLISECOND);
    Traffic usual = busy.everyone().at(100);
    busy.run(3);
    usual.stop();
    for (int sale = 0; sale < 9; sale++) {
      Traffic hot = busy.merchant("hot" + sale).at(2_000);
      busy.run(0.3);
      hot.stop();
      busy.run(4);
    }

    assertThat(busy.seals(Seal.Kind.SPLIT)).hasSizeGreaterThan(1);
    assertThat(busy.admin.call(new Operation.EnsureGroup("refunds", "g", GroupSettings.DEFAULT)))
        .isInstanceOf(Result.Done.class);
    assertThat(busy.admin.view().lanes()).hasSizeLessThan(39);
  }

  private List<LaneInfo> create(int lanes) {
    shop.admin.createTopic(SCRATCH, lanes, TopicSettings.DEFAULT.withSplitting(false));
    return shop.admin.openLanes(SCRATCH);
  }

  private long splitsAccepted(List<LaneInfo> lanes, int tries) {
    return lanes.stream()
        .limit(tries)
        .filter(lane -> isDone(new Operation.SplitLane(lane.id(), WAYS)))
        .count();
  }

  private int groupsAccepted(int tries) {
    int made = 0;
    while (made < tries
        && isDone(new Operation.EnsureGroup(SCRATCH, "g" + made, GroupSettings.DEFAULT))) {
      made++;
    }
    return made;
  }

  private boolean isDone(Operation operation) {
    return shop.admin.call(operation) instanceof Result.Done;
  }
}
