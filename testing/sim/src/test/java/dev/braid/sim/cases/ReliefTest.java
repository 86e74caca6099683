package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loads that begin at once, far below any lane's limit, and yet more than one broker can take. As
 * in a large cluster, producers are many and have few connections.
 */
@Execution(ExecutionMode.CONCURRENT)
class ReliefTest {
  /** With its two copies, a leader can pass on about 2,500 such messages a second. */
  private static final int MESSAGE_BYTES = 1_000;

  private static final int BYTES_PER_SECOND = 9 << 20;
  private static final int PACKETS_PER_SECOND = 20_000;
  private static final int DISTRICT_NODES = 8;

  private Shop shop;
  private List<SimProducer> producers;

  @Test
  void aBrokerThatIsFilledByManySmallLanesShedsThem() {
    start(new Shop(24, 24 * 20), 1_000);
    Traffic crowd = from(shop.merchants(aKeyForEachLaneOfOneLog())).at(4_000);
    shop.run(9);

    assertRecovered(crowd);
  }

  @Test
  void aSuddenLoadOfOverTwiceWhatABrokerCanTakeIsShedInTime() {
    start(new Shop(24, 24 * 20), 1_000);
    Traffic crowd = from(shop.merchants(aKeyForEachLaneOfOneLog())).at(6_000);
    shop.run(9);

    assertRecovered(crowd);
  }

  @Test
  void aBrokerThatIsFilledJustAfterAFailoverShedsInTime() {
    start(new Shop(24, 24 * 20), 1_000);
    Traffic crowd = from(shop.merchants(aKeyForEachLaneOfOneLog())).at(4_000);
    shop.cluster.leaderOf(shop.startingLaneOf("hot").log()).machine().kill();
    shop.run(15);

    assertRecovered(crowd);
  }

  @Test
  void aProducerLearnsOfAllTheLanesThatWereShedFromOneRefusal() {
    start(new Shop(24, 24 * 20), 1_000);
    Traffic crowd = from(shop.merchants(aKeyForEachLaneOfOneLog())).at(5_000);
    shop.run(9);

    assertRecovered(crowd);
    assertThat(shop.marks("intake.redirected")).isLessThan(6L * producers.size());
  }

  @Test
  void newsOfAMoveLetsNoSendOvertakeOneThatIsWaiting() {
    start(new Shop(16, 16 * 20), 100);
    shop.ledger(16, 1_000);
    from(shop.merchants(aKeyForEachLaneOfOneLog())).ofOrdersAtOnce(100).at(4_000);
    shop.run(4);
    shop.close();

    assertThat(shop.marks("seal.move")).isGreaterThan(10);
  }

  @Test
  void aKeyOfOverTwiceWhatABrokerCanTakeIsSpreadInTime() {
    start(new Shop(24, 24), 1_000);
    Traffic sale = from(shop.merchant("hot")).at(6_000);
    shop.run(7);

    assertRecovered(sale);
  }

  @Test
  void theChildrenOfSuchAKeyAreNotMovedIntoOneLog() {
    start(new Shop(2, 24, 24, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT), 1_000);
    Traffic sale = from(shop.merchant("hot")).at(6_000);
    shop.run(7);

    assertRecovered(sale);
  }

  @Test
  void lanesThatWereShedStayAwayWhileTheirLoadLastsAndThenGoHome() {
    start(
        new Shop(16, 16 * 20, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(3)),
        100);
    Traffic crowd = from(shop.merchants(aKeyForEachLaneOfOneLog())).at(4_000);
    shop.run(6);
    long relieved = shop.world.now();
    shop.run(10);
    crowd.stop();
    shop.run(8);
    shop.close();

    assertThat(shop.marks("seal.relief")).isOne();
    assertThat(crowd.acknowledgements().since(relieved).worstSecondP99())
        .isLessThan(Shop.QUIET_MILLIS);
    assertThat(logsOf(shop.openLanes())).isEqualTo(logsOf(shop.startingLanes));
  }

  @Test
  void lanesThatFallQuietTogetherAreNotAllLetHome() {
    start(
        new Shop(3, 3 * 20, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(3)), 100);
    assertMostLanesStayAway();
  }

  /** On these seeds the home log changes leader, and the new one has yet to measure its load. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {4, 23})
  void norDoTheyAllGoHomeToANewLeader(long seed) {
    start(
        new Shop(seed, 3, 3 * 20, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(3)),
        100);
    assertMostLanesStayAway();
  }

  private void assertMostLanesStayAway() {
    int home = shop.startingLaneOf("hot").log();
    from(shop.merchants(aKeyForEachLaneOfOneLog())).at(3_000);
    shop.run(9);

    assertThat(logsOf(shop.openLanes())).filteredOn(log -> log == home).hasSizeLessThan(10);
    shop.close();
  }

  @Test
  void aLogCountsTheLanesThatAreOnTheirWayToIt() {
    shop = Shop.byHand(3, 3 * 10);
    int from = shop.startingLaneOf("hot").log();
    List<LaneInfo> lanes = shop.startingLanes.stream().filter(it -> it.log() == from).toList();
    shop.merchants(aKeyForEach(lanes)).ofOrdersAtOnce(100_000).at(60_000);
    shop.run(0.3);
    int to = from % 3 + 1;
    lanes.forEach(lane -> shop.admin.start(new Operation.MoveLane(lane.id(), to), _ -> {}));
    shop.run(0.3);

    assertThat(shop.marks("seal.move")).as("of 6,000 a second each").isEqualTo(6);
  }

  @Test
  void aLogThatHasShedAndRecoveredTakesALaneThatAnOperatorMoves() {
    start(new Shop(3, 3 * 4), 10);
    int home = shop.startingLaneOf("hot").log();
    List<String> keys = aKeyForEachLaneOfOneLog();
    from(shop.merchants(keys)).at(3_000);
    shop.run(5);
    shop.cluster.nodes().forEach(it -> it.machine().narrow(1_000_000, 1 << 30));
    shop.run(7);
    assertThat(shop.marks("seal.relief")).isPositive();
    List<LaneInfo> shed =
        keys.stream()
            .flatMap(key -> shop.lanesOf(key).stream())
            .filter(lane -> lane.log() != home)
            .toList();

    assertThat(shed).isNotEmpty();
    shed.forEach(lane -> assertThat(shop.admin.move(lane.id(), home).log()).isEqualTo(home));
    shop.close();
  }

  /** Until it ends, its lane's heaviest key is held back, and its log sheds nothing else. */
  @Test
  void aMoveThatIsDeclinedEndsAtOnce() {
    shop = Shop.byHand(3, 3);
    LaneInfo busy = shop.startingLaneOf("hot");
    LaneInfo other =
        shop.startingLanes.stream().filter(it -> it.log() != busy.log()).findFirst().orElseThrow();
    shop.merchant("hot").ofOrdersAtOnce(100_000).at(40_000);
    shop.run(0.3);
    shop.admin.start(new Operation.MoveLane(other.id(), busy.log()), _ -> {});
    shop.run(0.05);

    assertThat(shop.marks("seal.move_declined")).isPositive();
    assertThat(shop.marks("seal.reservation_late")).as("attempts that have ended").isPositive();
    assertThat(shop.marks("seal.move")).isZero();
  }

  @Test
  void nothingMovesWhenEveryBrokerIsAsFull() {
    start(new Shop(8, 8 * 5), 200);
    shop.cluster.nodes().forEach(it -> it.machine().narrow(PACKETS_PER_SECOND, 14 << 20));
    Traffic all = from(shop.merchants(aKeyForEach(shop.startingLanes))).at(8 * 2_400);
    shop.run(4);
    shop.close();

    assertThat(all.acknowledgements().longest()).as("they were full").isGreaterThan(500);
    assertThat(shop.seals()).isEmpty();
  }

  /** As on a starved host. The loads are uneven, so a log has under half of another's. */
  @Test
  void nothingMovesWhenEveryBrokerIsAsSlow() {
    start(new Shop(3, 3 * 2), 10);
    Traffic heavy = shop.merchants(aKeyForEachLaneOfOneLog()).ofOrdersAtOnce(100_000).at(3_000);
    shop.everyone().at(600);
    shop.run(2);
    shop.cluster.nodes().forEach(it -> it.machine().disk().syncTime(120 * Clock.MILLISECOND));
    shop.run(6);
    shop.close();
    assertThat(heavy.acknowledgements().lastSecond().p99()).as("they were slow").isGreaterThan(120);
    assertThat(shop.seals()).isEmpty();
  }

  /** With the controller down, no hint says so. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void aSplitForReliefIsCalledOffIfEveryLogThatAnswersIsLate(long seed) {
    start(new Shop(seed, 7, 7, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT), 10);
    ClusterView view = shop.admin.view();
    List<ReplicaId> controllers = view.log(Ids.CONTROLLER_LOG).orElseThrow().voters();
    List<SimNode> down =
        controllers.stream().limit(2).map(it -> shop.cluster.nodes().get(it.node() - 1)).toList();
    down.forEach(node -> node.machine().kill());
    shop.run(8);
    shop.cluster.nodes().forEach(it -> it.machine().disk().syncTime(120 * Clock.MILLISECOND));
    shop.everyone().ofOrdersAtOnce(100_000).at(700);
    shop.merchant("hot").ofOrdersAtOnce(100_000).at(3_000);
    shop.run(5);

    assertThat(shop.marks("seal.relief")).as("it tried").isPositive();
    assertThat(shop.marks("seal.split")).isZero();
  }

  @Test
  void aFloodThatTriesEveryRelayDoesNotDeposeItsLeader() {
    start(Shop.byHand(48, 48), 2_000);
    shop.cluster.nodes().forEach(it -> it.machine().narrow(PACKETS_PER_SECOND, 4_500 << 10));
    int terms = terms();
    from(shop.merchant("hot")).ofBytes(200).at(10_000);
    shop.run(10);

    assertThat(terms() - terms).as("elections").isZero();
  }

  @Test
  void aFloodThatTriesEveryRelayCostsNoElectionAndLittleThroughput() {
    start(Shop.byHand(48, 48), 2_000);
    int terms = terms();
    Traffic flood = from(shop.merchant("hot")).ofBytes(450).at(10_000);
    shop.run(10);

    assertThat(terms() - terms).as("elections").isZero();
    assertThat(flood.sends()).filteredOn(Sent::isSaved).hasSizeGreaterThan(30_000);
  }

  /** So little gets in that it could pass for a faulty network. */
  @Test
  void aFloodOfPacketsDoesNotDeposeItsLeader() {
    start(Shop.byHand(48, 48), 2_000);
    shop.cluster.nodes().forEach(it -> it.machine().narrow(8_000, 14_000 << 10));
    int terms = terms();
    from(shop.merchant("hot")).ofBytes(450).at(10_000);
    shop.run(9);

    assertThat(terms() - terms).as("elections").isZero();
  }

  private void start(Shop opened, int producerCount) {
    shop = opened;
    ProducerOptions options =
        ProducerOptions.DEFAULT.withDirectConnections(
            Math.max(3, shop.cluster.nodes().size() / DISTRICT_NODES));
    producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, options))
            .limit(producerCount)
            .toList();
    shop.run(1);
    shop.cluster.nodes().forEach(it -> it.machine().narrow(PACKETS_PER_SECOND, BYTES_PER_SECOND));
  }

  private Traffic from(Traffic traffic) {
    return traffic.from(producers).ofBytes(MESSAGE_BYTES).ofOrdersAtOnce(100_000);
  }

  private void assertRecovered(Traffic traffic) {
    shop.close();

    assertThat(traffic.acknowledgements().longest()).isLessThan(5_000);
    assertThat(traffic.acknowledgements().lastSecond().p99()).isLessThan(Shop.QUIET_MILLIS);
  }

  private List<String> aKeyForEachLaneOfOneLog() {
    int log = shop.startingLaneOf("hot").log();
    return aKeyForEach(shop.startingLanes.stream().filter(lane -> lane.log() == log).toList());
  }

  private static List<String> aKeyForEach(List<LaneInfo> lanes) {
    return lanes.stream().map(lane -> Shop.keysIn(lane.range(), 1).getFirst()).toList();
  }

  private static List<Integer> logsOf(List<LaneInfo> lanes) {
    return lanes.stream().map(LaneInfo::log).toList();
  }

  /** The sum of every log's term, as the node that knows most has them. */
  private int terms() {
    return shop.cluster.nodes().stream()
        .mapToInt(it -> it.broker().view().logs().stream().mapToInt(LogInfo::term).sum())
        .max()
        .orElseThrow();
  }
}
