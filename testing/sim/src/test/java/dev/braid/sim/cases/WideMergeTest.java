package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A merge has a limited number of parents, and a wider family merges in stages. */
class WideMergeTest {
  private final Shop shop = Shop.byHand(1, 1);

  @Test
  void aThousandLanesMergeInStagesAndTheNodeRestarts() {
    shop.ledger(1, 20_000);
    shop.admin
        .split(shop.startingLanes.getFirst().id(), 32)
        .forEach(lane -> shop.admin.split(lane.id(), 32));
    List<Long> open = shop.openLanes().stream().map(LaneInfo::id).toList();
    Result refused =
        shop.admin.call(new Operation.MergeLanes(open.getFirst(), open.subList(1, open.size())));
    assertThat(Result.problemOf(refused).code()).isEqualTo(Problem.Code.INVALID);

    shop.admin.call(new Operation.AlterTopic(Shop.TOPIC, TopicSettings.DEFAULT), Result.Done.class);
    shop.run(45);
    shop.cluster.nodes().getFirst().machine().kill();
    shop.cluster.nodes().getFirst().start();
    shop.cluster.awaitWhole();
    shop.everyone().burst(100);

    assertThat(shop.hasItsStartingRanges()).isTrue();
    assertThat(shop.seals(Seal.Kind.MERGE))
        .allMatch(seal -> seal.parents().size() <= Limits.MERGE_LANES);
    shop.close();
  }
}
