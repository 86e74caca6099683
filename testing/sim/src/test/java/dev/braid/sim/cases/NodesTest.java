package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes fail, restart, join and leave under load. Only a failed leader's own keys may notice. */
@Execution(ExecutionMode.CONCURRENT)
class NodesTest {
  private static final int NODES = 4;
  private static final double FAILOVER_MILLIS = 1_500;

  enum Fault {
    KILL((_, node) -> node.kill()),
    POWER_LOSS((_, node) -> node.losePower()),
    PAUSE((_, node) -> node.pause()),
    CUT_OFF((shop, node) -> shop.world.network().isolate(node)),
    HEARS_NO_PEER((shop, node) -> machines(shop).forEach(it -> shop.world.network().cut(it, node))),
    NO_PEER_HEARS((shop, node) -> machines(shop).forEach(it -> shop.world.network().cut(node, it))),
    SLOW_DISK((_, node) -> node.disk().syncTime(500 * MILLISECOND)),
    FULL_DISK((_, node) -> node.disk().leaveFree(0));

    @SuppressWarnings("ImmutableEnumChecker")
    final BiConsumer<Shop, Machine> strike;

    Fault(BiConsumer<Shop, Machine> strike) {
      this.strike = strike;
    }
  }

  private final Shop shop = new Shop(NODES, 3 * NODES);
  private final Crew ledger = shop.ledger(4, 20_000);
  private final Map<LaneInfo, Traffic> traffic = new LinkedHashMap<>();

  private void startTraffic(List<SimProducer> producers) {
    for (LaneInfo lane : shop.startingLanes) {
      traffic.put(lane, shop.merchants(Shop.keysIn(lane.range(), 10)).from(producers).at(30));
    }
    shop.run(2);
  }

  static Stream<Arguments> faults() {
    return Arrays.stream(Fault.values())
        .flatMap(fault -> Stream.of(Arguments.of(fault, false), Arguments.of(fault, true)));
  }

  /** Every node leads one log and follows two, so this is the loss of a follower too. */
  @ParameterizedTest(name = "{0}; it leads the controller: {1}")
  @MethodSource("faults")
  void aFailedLeaderGivesWayWithinOneAndAHalfSecondsAndNobodyElseNotices(
      Fault fault, boolean controller) {
    startTraffic(shop.producers);
    SimNode governor = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    assertOnlyItsKeysNotice(
        fault, controller ? governor : shop.cluster.nodes().get(governor.id() % NODES));
  }

  /** Its connections close, so nobody need wait out its silence. */
  @Test
  void aLeaderWhoseProcessEndsIsReplacedAtOnce() {
    assertFailoverWithin(Fault.KILL, 250);
  }

  /** It steps down after one timeout, and its followers must not then wait out a second. */
  @Test
  @KnownBug(
      value = "deaf-leader-delays-delivery",
      failure = "actual: 12[0-4]\\d\\.\\d+ to be less than: 1200",
      sometimes = true)
  void aDeafLeaderIsReplacedSoonAfterItStepsDown() {
    assertFailoverWithin(Fault.HEARS_NO_PEER, 1_200);
  }

  private void assertFailoverWithin(Fault fault, double millis) {
    startTraffic(shop.producers);
    fault.strike.accept(shop, shop.cluster.nodes().getLast().machine());
    shop.run(3);
    traffic.values().forEach(Traffic::stop);
    ledger.awaitCaughtUp();
    assertThat(
            traffic.values().stream()
                .mapToDouble(it -> it.deliveriesTo(ledger).longest())
                .max()
                .orElseThrow())
        .isLessThan(millis);
  }

  @Test
  void aFollowerThatHasBeenAwayCatchesUpAtAPace() {
    SimNode node = shop.cluster.nodes().getLast();
    LogInfo log =
        shop.admin.view().logs().stream()
            .skip(1)
            .filter(it -> it.voters().stream().anyMatch(voter -> voter.node() == node.id()))
            .filter(it -> !node.leads(it.id()))
            .findFirst()
            .orElseThrow();
    LaneInfo lane =
        shop.startingLanes.stream().filter(it -> it.log() == log.id()).findFirst().orElseThrow();
    shop.merchants(Shop.keysIn(lane.range(), 10)).ofBytes(20_000).at(300);
    node.machine().pause();
    shop.run(5); // It misses 30 MB.
    node.machine().resume();

    shop.run(0.5);
    assertThat(shop.cluster.isWhole()).isFalse();
    shop.run(2);
    assertThat(shop.cluster.isWhole()).isTrue();
  }

  /** Its code is cold, and a busy log would stall on it. */
  @ParameterizedTest(name = "busy: {0}")
  @ValueSource(booleans = {false, true})
  void aRestartedNodeGetsABusyLogBackOnlyAfterAMinute(boolean busy) {
    SimNode node = shop.cluster.nodes().getLast();
    LaneInfo lane =
        shop.startingLanes.stream().filter(it -> node.leads(it.log())).findFirst().orElseThrow();
    shop.merchants(Shop.keysIn(lane.range(), 10)).ofBytes(busy ? 40_000 : 16).at(100);
    node.machine().kill();
    shop.run(2);
    node.start();
    shop.run(busy ? 55 : 2);
    assertThat(node.leads(lane.log())).isFalse();

    shop.run(busy ? 10 : 6);
    assertThat(node.leads(lane.log())).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "POWER_LOSS", "PAUSE"})
  void theLossOfARelayStallsNobody(Fault fault) {
    ProducerOptions relaying = ProducerOptions.DEFAULT.withDirectConnections(2);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(TOPIC, relaying)).limit(8).toList();
    shop.run(1);
    startTraffic(producers);
    assertOnlyItsKeysNotice(fault, shop.cluster.nodes().getLast());
  }

  private void assertOnlyItsKeysNotice(Fault fault, SimNode victim) {
    assertNobodyStalled(0, assertItGivesWay(fault, victim));
  }

  /** Returns the lanes that it led. */
  private List<LaneInfo> assertItGivesWay(Fault fault, SimNode victim) {
    List<LaneInfo> its = shop.startingLanes.stream().filter(it -> victim.leads(it.log())).toList();
    fault.strike.accept(shop, victim.machine());
    shop.run(8);
    traffic.values().forEach(Traffic::stop);
    ledger.awaitCaughtUp();

    assertThat(its).isNotEmpty();
    for (LaneInfo lane : its) {
      assertThat(shop.cluster.nodes()).anyMatch(node -> node != victim && node.leads(lane.log()));
      Delays acknowledgements = traffic.get(lane).acknowledgements();
      assertThat(acknowledgements.longest()).as("the failover").isLessThan(FAILOVER_MILLIS);
      assertThat(traffic.get(lane).deliveriesTo(ledger).lastSecond().longest())
          .as("afterwards")
          .isLessThan(QUIET_MILLIS);
    }
    assertThat(shop.cluster.history().sends()).allMatch(Sent::isSaved);
    return its;
  }

  @Test
  void aRollingRestartStallsNobody() {
    startTraffic(shop.producers);
    for (SimNode node : shop.cluster.nodes()) {
      node.stop();
      shop.cluster.await(node + " has stopped", () -> !node.machine().isUp());
      shop.run(2);
      node.start();
      shop.cluster.awaitWhole();
    }
    shop.run(8);
    shop.close();

    assertNobodyStalled(0, List.of());
    assertThat(leadsByNode().values()).containsExactly(1L, 1L, 1L, 1L);
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "POWER_LOSS", "PAUSE", "CUT_OFF", "SLOW_DISK", "FULL_DISK"})
  void leadershipReturnsToANodeThatRecoversAndStallsNobody(Fault fault) {
    startTraffic(shop.producers);
    SimNode node = shop.cluster.nodes().getLast();
    fault.strike.accept(shop, node.machine());
    shop.run(8);
    assertThat(leadsByNode()).doesNotContainKey(node.id());
    long recoveredAt = shop.world.now();
    shop.world.network().heal();
    node.machine().resume();
    node.machine().disk().syncTime(400_000);
    node.machine().disk().leaveFree(SimDisk.PLENTY);
    if (!node.machine().isUp()) {
      node.start();
    }
    shop.run(20);
    shop.close();

    assertThat(leadsByNode().values()).containsExactly(1L, 1L, 1L, 1L);
    assertNobodyStalled(recoveredAt, List.of());
  }

  @Test
  void aNewNodeTakesItsShareOfReplicasLeadsAndLanesLive() {
    startTraffic(shop.producers);
    SimNode added = shop.cluster.addNode();
    shop.run(30);
    shop.close();

    ClusterView view = shop.admin.view();
    assertThat(leadsByNode().values()).containsExactly(1L, 1L, 1L, 1L, 1L);
    assertThat(added.broker().report().replicas()).hasSizeGreaterThanOrEqualTo(3);
    assertThat(shop.openLanes())
        .filteredOn(lane -> view.log(lane.log()).orElseThrow().leader() == added.id())
        .hasSizeBetween(2, 3);
    assertNobodyStalled(0, List.of());
  }

  /** Its code is cold, and their keys would wait for it. */
  @Test
  void aNewNodeIsGivenNoLanesInItsFirstSeconds() {
    startTraffic(shop.producers);
    shop.cluster.addNode();
    shop.run(6);
    assertThat(shop.seals()).isEmpty();
  }

  @Test
  void norIsARestartedOneGivenItsLogs() {
    startTraffic(shop.producers);
    SimNode node = shop.cluster.nodes().getLast();
    node.machine().kill();
    shop.run(2);
    node.start();
    shop.run(6);
    assertThat(leadsByNode()).doesNotContainKey(node.id());
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void aDrainEmptiesANodeLive(int id) {
    startTraffic(shop.producers);
    SimNode node = shop.cluster.nodes().get(id - 1);
    shop.admin.call(new Operation.DrainNode(id, true), Result.Done.class);
    shop.cluster.await(node + " is empty", () -> node.broker().report().replicas().isEmpty());
    node.destroy();
    shop.run(3);
    shop.close();

    shop.cluster.awaitWhole();
    assertNobodyStalled(0, List.of());
  }

  private Map<Integer, Long> leadsByNode() {
    return shop.admin.view().logs().stream()
        .filter(log -> log.id() != Ids.CONTROLLER_LOG)
        .collect(Collectors.groupingBy(LogInfo::leader, Collectors.counting()));
  }

  private void assertNobodyStalled(long since, List<LaneInfo> excused) {
    for (LaneInfo lane : shop.startingLanes) {
      if (!excused.contains(lane)) {
        assertThat(traffic.get(lane).acknowledgements().since(since).longest())
            .as("to acknowledgement in log %d", lane.log())
            .isLessThan(QUIET_MILLIS);
        assertThat(traffic.get(lane).deliveriesTo(ledger).since(since).longest())
            .as("to delivery in log %d", lane.log())
            .isLessThan(QUIET_MILLIS);
      }
    }
  }

  private static List<Machine> machines(Shop shop) {
    return shop.cluster.nodes().stream().map(SimNode::machine).toList();
  }
}
