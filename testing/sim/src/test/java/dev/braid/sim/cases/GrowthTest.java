package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.HeapBudget;
import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster grows, or shrinks. */
class GrowthTest {
  /** Twelve lanes have all the traffic, and sixty of another topic have none. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void addedNodesLeadTheirShareOfTheTrafficAndThenNothingMoves(long seed) {
    Shop shop = new Shop(seed, 3, 12, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT);
    shop.admin.createTopic("idle", 60, TopicSettings.DEFAULT);
    Crew ledger = shop.ledger(3, MILLISECOND / 10);
    Traffic traffic = shop.everyone().at(360);
    IntStream.range(0, 3).forEach(_ -> shop.cluster.addNode());
    shop.run(70);
    int seals = shop.seals().size();
    shop.run(35);

    Map<Integer, Long> byLog = new TreeMap<>();
    for (LaneInfo lane : shop.openLanes()) {
      long sends =
          traffic.sends().stream()
              .filter(it -> lane.range().contains(Position.of(it.message().key(), "")))
              .count();
      byLog.merge(lane.log(), sends, Long::sum);
    }
    assertThat(byLog.values()).hasSize(6).allMatch(sends -> sends > traffic.count() / 6 * 0.55);
    assertThat(shop.seals()).hasSize(seals);
    shop.close();
    assertThat(traffic.deliveriesTo(ledger).worstSecondP99()).isLessThan(Shop.QUIET_MILLIS);
  }

  @Test
  void theyStoreTheirShareOfWhatWasSavedBeforeAndNoLeaderChanges() {
    Shop shop =
        new Shop(
            3,
            12,
            TopicSettings.DEFAULT.withSplitting(false),
            new LogSettings(1 << 20, 32_768, 4 << 20, 100 << 20, 4 << 20, false),
            Tuning.DEFAULT);
    Crew ledger = shop.ledger(3, MILLISECOND / 10);
    Traffic bulk = shop.everyone().ofBytes(20_000).at(100);
    shop.run(10);
    bulk.stop();
    Traffic others = shop.everyone().at(100);
    List<Integer> terms = shop.admin.view().logs().stream().map(LogInfo::term).toList();
    IntStream.range(0, 3).forEach(_ -> shop.cluster.addNode());
    shop.run(40);
    List<LogInfo> logs = shop.admin.view().logs();
    shop.run(20);

    LongSummaryStatistics stored =
        shop.cluster.nodes().stream().mapToLong(GrowthTest::storedBytes).summaryStatistics();
    assertThat((double) stored.getMin()).isGreaterThan(stored.getAverage() / 2);
    assertThat(shop.admin.view().logs()).isEqualTo(logs);
    assertThat(logs.subList(0, 4)).map(LogInfo::term).isEqualTo(terms);
    shop.close();
    assertThat(others.deliveriesTo(ledger).worstSecondP99()).isLessThan(Shop.QUIET_MILLIS);
  }

  private static long storedBytes(SimNode node) {
    return node.broker().report().replicas().stream()
        .mapToLong(NodeReport.OfReplica::storedBytes)
        .sum();
  }

  @Test
  void twelveNodesThatAreDrainedToThreeHaveRoomForTheLanesOfThree() {
    SimCluster cluster = SimCluster.launch(World.scripted(), 12, 3, Tuning.DEFAULT);
    cluster.awaitWhole();
    for (int node = 4; node <= 12; node++) {
      cluster.admin().call(new Operation.DrainNode(node, true), Result.Done.class);
    }
    cluster.await(
        "each has every log",
        () ->
            cluster.nodes().stream()
                .limit(3)
                .allMatch(it -> it.broker().report().replicas().size() == 13));
    cluster.admin().createTopic("first", 4_001, TopicSettings.DEFAULT);

    assertThat(createTopic(cluster, 20_000)).asString().contains("has room for 19999 more lanes");
  }

  @Test
  void oneSmallHeapLimitsTheLanes() {
    SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    SimNode small = cluster.nodes().getLast();
    small.setHeap(new HeapBudget(64 << 20));
    small.machine().kill();
    small.start();
    cluster.awaitWhole();

    assertThat(createTopic(cluster, 12_000)).asString().contains("the heap of node 3");
    assertThat(createTopic(cluster, 1_000)).isEqualTo(new Result.Done());
  }

  @Test
  void aHotKeySplitsAfterNewTopicsHaveTakenAllThatTheyMayOfTheHeaps() {
    Shop shop = new Shop(3, 1);
    for (SimNode node : shop.cluster.nodes()) {
      node.setHeap(new HeapBudget(48 << 20));
      node.machine().kill();
      node.start();
    }
    shop.cluster.awaitWhole();
    shop.ledger(16, MILLISECOND);
    for (int lanes = 512, topic = 0; lanes > 0; topic++) {
      var create = new Operation.CreateTopic("other" + topic, lanes, TopicSettings.DEFAULT);
      lanes /= shop.admin.call(create) instanceof Result.Done ? 1 : 2;
    }
    shop.everyone().at(100);
    shop.run(3);

    for (String merchant : List.of("first", "second")) {
      shop.merchant(merchant).at(2_000);
      shop.run(3);
      long start = Position.keyStart(Position.of(merchant, ""));
      assertThat(shop.openLanes())
          .as("lanes of %s alone", merchant)
          .anyMatch(
              it -> it.range().isWithinOneKey() && Position.keyStart(it.range().start()) == start);
    }
  }

  private static Result createTopic(SimCluster cluster, int lanes) {
    return cluster.admin().call(new Operation.CreateTopic("more", lanes, TopicSettings.DEFAULT));
  }
}
