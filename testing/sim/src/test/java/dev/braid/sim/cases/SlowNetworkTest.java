package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose network is slow, and not cut, gives way. Nothing else is taken for that. */
@Execution(ExecutionMode.CONCURRENT)
class SlowNetworkTest {
  private static final int NODES = 4;

  enum Trouble {
    DELAY(200, 0, 2),
    SLIGHT_DELAY(100, 0, 2),
    LOSS(0, 0.1, 5),
    DELAY_AND_LOSS(200, 0.1, 4);

    final long delayNanos;
    final double lossChance;
    final double secondsToGiveWay;

    Trouble(long delayMillis, double lossChance, double secondsToGiveWay) {
      this.delayNanos = delayMillis * MILLISECOND;
      this.lossChance = lossChance;
      this.secondsToGiveWay = secondsToGiveWay;
    }
  }

  private final Shop shop = new Shop(NODES, 3 * NODES);
  private final Crew ledger = shop.ledger(4, 20_000);
  private final Map<LaneInfo, Traffic> traffic = new LinkedHashMap<>();
  private final SimNode victim = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
  private final List<LaneInfo> itsLanes =
      shop.startingLanes.stream().filter(lane -> victim.leads(lane.log())).toList();

  @ParameterizedTest
  @EnumSource
  void itsLeaderGivesWayUntilItIsMended(Trouble trouble) {
    startTraffic(shop.producers);
    impair(victim, trouble);
    shop.run(trouble.secondsToGiveWay);
    assertThat(victim.leads(itsLanes.getFirst().log())).isFalse();
    assertThat(victim.leads(Ids.CONTROLLER_LOG)).isFalse();

    shop.run(0.5);
    long goneAt = shop.world.now();
    long elections = shop.marks("log.elected");
    shop.run(30);
    assertThat(shop.marks("log.elected")).isEqualTo(elections);

    shop.world.network().mend(victim.machine());
    shop.run(10);
    shop.close();
    assertThat(victim.leads(itsLanes.getFirst().log())).isTrue();
    traffic.keySet().forEach(lane -> assertQuiet(lane, itsLanes.contains(lane) ? goneAt : 0));
  }

  /** In the audit, a sale of a megabyte a second was taken for the cause of the losses. */
  @Test
  void aLossyLeaderGivesWayInASmallSaleOfItsOwn() {
    assertLossesAreNoticedInASale(itsLanes.getFirst(), 1_400_000);
  }

  /** And its peers' echoes were all excused, though nothing was wrong with their networks. */
  @Test
  void aLossyLeaderGivesWayInALargeSaleAtItsPeers() {
    LaneInfo elsewhere =
        shop.startingLanes.stream()
            .filter(
                lane ->
                    victim.broker().report().replicas().stream()
                        .noneMatch(it -> it.log() == lane.log()))
            .findFirst()
            .orElseThrow();
    assertLossesAreNoticedInASale(elsewhere, 5_000_000);
  }

  private void assertLossesAreNoticedInASale(LaneInfo lane, int bytesPerSecond) {
    startTraffic(shop.producers);
    shop.merchants(Shop.keysIn(lane.range(), 1)).ofBytes(1_000).at(bytesPerSecond / 1_000.0);
    shop.run(1);
    impair(victim, Trouble.LOSS);
    shop.run(Trouble.LOSS.secondsToGiveWay);

    assertThat(victim.leads(itsLanes.getFirst().log())).isFalse();
    shop.close();
  }

  @ParameterizedTest
  @EnumSource
  void relayingThroughItStallsNobody(Trouble trouble) {
    ProducerOptions relaying = ProducerOptions.DEFAULT.withDirectConnections(2);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(TOPIC, relaying)).limit(8).toList();
    shop.run(1);
    startTraffic(producers);
    impair(victim, trouble);
    shop.run(15);
    shop.close();
    traffic.keySet().stream()
        .filter(lane -> !itsLanes.contains(lane))
        .forEach(lane -> assertQuiet(lane, 0));
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAY", "SLIGHT_DELAY", "LOSS"})
  void nobodyGivesWayWhenEveryNetworkIsAsBad(Trouble trouble) {
    startTraffic(shop.producers);
    shop.cluster.nodes().forEach(node -> impair(node, trouble));
    shop.run(30);
    shop.cluster.nodes().forEach(node -> shop.world.network().mend(node.machine()));
    shop.run(5);
    shop.close();
    assertThat(shop.marks("log.gave_way")).isZero();
  }

  /** A busy machine looks from outside just like a slow network. Only this one has any load. */
  @Test
  void aNodeThatKeepsStallingIsNotTakenForASlowNetwork() {
    shop.startingLanes.stream()
        .filter(lane -> victim.leads(lane.log()))
        .forEach(lane -> startTraffic(lane, shop.producers));
    shop.run(2);
    assertStallsElectNobody(List.of(victim));
  }

  /** After a slow network, it would have its logs back in 4 s. */
  @Test
  void oneThatKeepsStallingUnderTheSameLoadAsItsPeersIsTakenForASlowMachine() {
    startTraffic(shop.producers);
    long began = shop.world.now();
    keepStalling(List.of(victim));
    shop.run(20);

    assertThat(shop.startingLanes).noneMatch(lane -> victim.leads(lane.log()));
    shop.close();
    shop.startingLanes.forEach(lane -> assertQuiet(lane, began + 10 * SECOND));
  }

  @Test
  void norIsOneWhosePeersKeepStalling() {
    startTraffic(shop.producers);
    assertStallsElectNobody(shop.cluster.nodes().stream().filter(it -> it != victim).toList());
  }

  /** As on a crowded host: an echo may wait for a stall at one end, and then at the other. */
  @ParameterizedTest(name = "for up to {0} ms")
  @ValueSource(ints = {60, 120, 300})
  void nobodyGivesWayWhenEachNodeStallsAtItsOwnTimes(int longestMillis) {
    startTraffic(shop.producers);
    Map<SimNode, Long> pausedUntil = new LinkedHashMap<>();
    for (int i = 0; i < 6_000; i++) {
      for (SimNode node : shop.cluster.nodes()) {
        long now = shop.world.now();
        if (pausedUntil.containsKey(node) && now >= pausedUntil.get(node)) {
          pausedUntil.remove(node);
          node.machine().resume();
        } else if (!pausedUntil.containsKey(node) && shop.world.dice().chance(0.02)) {
          pausedUntil.put(node, now + shop.world.dice().between(0, longestMillis * MILLISECOND));
          node.machine().pause();
        }
      }
      shop.run(0.005);
    }
    pausedUntil.keySet().forEach(node -> node.machine().resume());
    shop.close();

    assertThat(shop.marks("log.gave_way")).isZero();
  }

  /** Its echoes are later than its stalls can explain. */
  @Test
  void aNodeThatStallsBrieflyStillGivesWayForASlowNetwork() {
    startTraffic(shop.producers);
    impair(victim, Trouble.DELAY);
    for (int i = 0; i < 12; i++) {
      victim.machine().pause();
      shop.run(0.08);
      victim.machine().resume();
      shop.run(0.32);
    }

    assertThat(victim.leads(itsLanes.getFirst().log())).isFalse();
  }

  @Test
  void aStallOfEveryNodeElectsNobody() {
    startTraffic(shop.producers);
    long elections = shop.marks("log.elected");
    shop.cluster.nodes().forEach(it -> it.machine().pause());
    shop.run(1.5);
    shop.cluster.nodes().forEach(it -> it.machine().resume());
    shop.run(3);
    shop.close();

    assertThat(shop.marks("log.elected")).isEqualTo(elections);
  }

  @Test
  void aStallOfEveryDiskElectsNobody() {
    startTraffic(shop.producers);
    long elections = shop.marks("log.elected");
    shop.cluster
        .nodes()
        .forEach(it -> it.machine().disk().stall((1_200 + 200 * it.id()) * MILLISECOND));
    shop.run(10);
    shop.close();
    assertThat(shop.marks("log.elected")).isEqualTo(elections);
  }

  private void assertStallsElectNobody(List<SimNode> nodes) {
    long elections = shop.marks("log.elected");
    keepStalling(nodes);
    shop.close();
    assertThat(shop.marks("log.elected")).isEqualTo(elections);
  }

  private void keepStalling(List<SimNode> nodes) {
    for (int i = 0; i < 100; i++) {
      nodes.forEach(node -> node.machine().pause());
      shop.world.runFor(shop.world.dice().between(50 * MILLISECOND, 300 * MILLISECOND));
      nodes.forEach(node -> node.machine().resume());
      shop.world.runFor(shop.world.dice().between(MILLISECOND, 150 * MILLISECOND));
    }
  }

  private void startTraffic(List<SimProducer> producers) {
    shop.startingLanes.forEach(lane -> startTraffic(lane, producers));
    shop.run(2);
  }

  private void startTraffic(LaneInfo lane, List<SimProducer> producers) {
    traffic.put(lane, shop.merchants(Shop.keysIn(lane.range(), 10)).from(producers).at(30));
  }

  private void impair(SimNode node, Trouble trouble) {
    shop.world.network().impair(node.machine(), trouble.delayNanos, trouble.lossChance);
  }

  private void assertQuiet(LaneInfo lane, long since) {
    assertThat(traffic.get(lane).acknowledgements().since(since).longest())
        .as("to acknowledgement in log %d", lane.log())
        .isLessThan(QUIET_MILLIS);
    assertThat(traffic.get(lane).deliveriesTo(ledger).since(since).longest())
        .as("to delivery in log %d", lane.log())
        .isLessThan(QUIET_MILLIS);
  }
}
