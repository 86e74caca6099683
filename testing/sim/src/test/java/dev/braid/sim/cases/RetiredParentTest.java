package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.Trap;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A retired parent no longer knows which sub-keys it had parked. The child's log does, but a
 * deposed leader has not seen that. So a leader that cannot commit must not act on the answer.
 */
class RetiredParentTest {
  private final Shop shop =
      new Shop(
          3, 1, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1)));

  @Test
  void aLeaderThatCannotCommitDeliversNothingOnTheWordOfARetiredParent() {
    LaneInfo parent = shop.startingLanes.getFirst();
    SimNode ofParent = shop.cluster.leaderOf(parent.log());
    int log =
        shop.admin.view().logs().stream()
            .skip(1)
            .filter(it -> it.leader() != ofParent.id())
            .map(LogInfo::id)
            .findFirst()
            .orElseThrow();
    shop.admin.move(parent.id(), log);
    shop.run(300);
    assertThat(shop.marks("lane.retired")).isPositive();

    // The answer is late, so that the worker has its lease and the lane has messages by then.
    Trap answer =
        shop.cluster
            .aim()
            .atPeerFrame(it -> PeerMessage.CODEC.decode(it.bytes()) instanceof PeerMessage.Finished)
            .hold(SECOND / 2);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Traffic traffic = shop.everyone().burst(10);
    ledger.hire(1, 20_000);
    assertThat(answer.hasSprung()).isTrue();
    assertThat(traffic.sends()).allMatch(Sent::isSaved).noneMatch(ledger::hasHandled);
    shop.cluster.nodes().forEach(node -> node.machine().disk().stall(2 * SECOND));
    shop.run(1);

    assertThat(shop.marks("group.released")).isPositive();
    assertThat(traffic.sends()).noneMatch(ledger::hasHandled);
    shop.close();
  }
}
