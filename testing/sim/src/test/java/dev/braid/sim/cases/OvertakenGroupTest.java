package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A group holds back retention for ever, unless it has a limit. Past that it stops, and says so.
 */
class OvertakenGroupTest {
  private static final String GROUP = "reports";

  private final Shop shop =
      new Shop(
          3, 3, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(5)));
  private final Crew ledger = shop.ledger(1, 20_000);
  private final Crew reports = shop.crew(GROUP, GroupSettings.DEFAULT);

  @Test
  void withinItsLimitAGroupLosesNothing() {
    limit(Duration.ofSeconds(40));
    shop.everyone().burst(100);
    shop.run(35);
    limit(Duration.ofMillis(Long.MAX_VALUE));
    shop.run(100);
    reports.hire(1, 20_000);

    shop.close();
  }

  @Test
  void aLimitDoesNotShortenRetention() {
    limit(Duration.ofSeconds(1));
    shop.everyone().burst(100);
    shop.run(4);
    reports.hire(1, 20_000);

    shop.close();
  }

  @Test
  void pastItsLimitItsWorkersStopUntilItIsSought() {
    limit(Duration.ofSeconds(20));
    SimWorker paused = reports.hire(1, 20_000).workers.getFirst();
    paused.setPaused(true);
    shop.run(1);
    shop.everyone().burst(100);
    shop.run(30);

    assertThat(stored()).isZero();
    assertThat(paused.isStopped()).isTrue();
    assertThat(reports.hire(1, 20_000).workers.getLast().isStopped()).isTrue();
    Result ensured =
        shop.admin.call(new Operation.EnsureGroup(Shop.TOPIC, GROUP, GroupSettings.DEFAULT));
    assertThat(Result.problemOf(ensured).code()).isEqualTo(Problem.Code.OVERTAKEN);
    assertThat(ledger.group.handled()).hasSize(100);

    shop.admin.call(
        new Operation.SeekGroup(Shop.TOPIC, GROUP, GroupSettings.BEGINNING), Result.Done.class);
    reports.group.owedSince(shop.world.now());
    reports.hire(1, 20_000);
    shop.everyone().burst(100);
    shop.close();
    assertThat(shop.admin.view().groups())
        .noneMatch(GroupInfo::isOvertaken)
        .anyMatch(group -> group.hold().maxLagMillis() == 20_000);
  }

  /** Another group has kept messages that are older than both the retention and the limit. */
  @Test
  void aGroupThatIsSoughtToOldMessagesHasItsWholeLimitToReadThem() {
    shop.crew("archive", GroupSettings.DEFAULT);
    shop.everyone().burst(100);
    shop.run(100);
    limit(Duration.ofSeconds(60));
    shop.admin.call(
        new Operation.SeekGroup(Shop.TOPIC, GROUP, GroupSettings.BEGINNING), Result.Done.class);

    // The time of the seek must outlast a checkpoint and a restart.
    shop.everyone().burst(100);
    shop.run(20);
    shop.cluster.nodes().forEach(node -> node.machine().kill());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.run(30);
    assertThat(shop.admin.view().groups()).noneMatch(GroupInfo::isOvertaken);

    shop.run(30);
    assertThat(shop.admin.view().groups()).anyMatch(GroupInfo::isOvertaken);
  }

  @Test
  void aReportThatWasMadeBeforeRetentionWasRaisedStopsNobody() {
    SimNode controller = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    LaneInfo lane =
        shop.startingLanes.stream()
            .filter(it -> shop.cluster.leaderOf(it.log()) != controller)
            .findFirst()
            .orElseThrow();
    var raise = new Operation.AlterTopic(Shop.TOPIC, TopicSettings.DEFAULT.withSplitting(false));
    Trap report =
        shop.cluster
            .aim()
            .atPeerFrame(
                frame ->
                    PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.Heartbeat beat
                        && beat.news().toString().contains("GroupOvertaken"))
            .hold(300 * MILLISECOND)
            .then(_ -> shop.admin.start(raise, _ -> {}));
    limit(Duration.ofSeconds(10));
    shop.merchants(Shop.keysIn(lane.range(), 5)).burst(100);

    shop.run(30);

    assertThat(report.hasSprung()).isTrue();
    assertThat(shop.admin.view().groups()).noneMatch(GroupInfo::isOvertaken);
    reports.hire(1, 20_000);
    shop.close();
  }

  private void limit(Duration maxLag) {
    shop.admin.call(
        new Operation.LimitGroup(Shop.TOPIC, GROUP, maxLag.toMillis()), Result.Done.class);
  }

  private int stored() {
    return shop.startingLanes.stream()
        .map(LaneInfo::id)
        .mapToInt(lane -> shop.admin.read(lane).size())
        .sum();
  }
}
