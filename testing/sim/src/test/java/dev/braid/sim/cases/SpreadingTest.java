package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** In a cluster with logs to spare, no broker is left with more of a hot key than it can take. */
class SpreadingTest {
  private static final String HOT = "hot";

  @Test
  void aSplitWaitsForSlowLogsRatherThanPutTwoChildrenInOne() {
    Shop shop = Shop.byHand(12, 1);
    LaneInfo lane = shop.startingLanes.getFirst();
    Machine leader = shop.cluster.leaderOf(lane.log()).machine();
    // As first connections do, a third of the nodes take 20 ms to answer the splitter.
    List<Machine> slow =
        shop.cluster.nodes().stream()
            .map(node -> node.machine())
            .filter(machine -> machine != leader)
            .limit(4)
            .toList();
    shop.world
        .network()
        .tap(frame -> frame.to() == leader && slow.contains(frame.from()) ? 20 * MILLISECOND : 0);
    shop.admin.split(lane.id(), 10);
    shop.run(1);

    assertThat(shop.openLanes()).hasSize(10).extracting(LaneInfo::log).doesNotHaveDuplicates();
  }

  @Test
  void aWideSplitThatIsSlowToHearDoesNotSettleForTheOneLogThatItHeard() {
    Shop shop = Shop.byHand(36, 1);
    LaneInfo lane = shop.startingLanes.getFirst();
    Machine leader = shop.cluster.leaderOf(lane.log()).machine();
    // As on a cold node, first connections are slow. Its replicas' are open already.
    List<Machine> known =
        shop.admin.view().logs().get(lane.log()).voters().stream()
            .map(replica -> shop.cluster.nodes().get(replica.node() - 1).machine())
            .toList();
    shop.world
        .network()
        .tap(
            frame -> frame.to() == leader && !known.contains(frame.from()) ? 400 * MILLISECOND : 0);
    shop.admin.split(lane.id(), 24);
    shop.run(1);

    assertThat(shop.openLanes().stream().map(LaneInfo::log).distinct()).hasSizeGreaterThan(15);
  }

  @Test
  void theConnectionsOfASplitAndOfRelayingAreClosedOnceIdle() {
    Shop shop = Shop.byHand(40, 1);
    shop.admin.split(shop.startingLanes.getFirst().id(), 32);
    SimProducer relayed =
        shop.cluster.startProducer(Shop.TOPIC, ProducerOptions.DEFAULT.withDirectConnections(1));
    shop.everyone().from(List.of(relayed)).burst(200);
    shop.run(1);
    int busiest = connections(shop);
    shop.run(65);

    assertThat(busiest).as("of 40 nodes").isGreaterThan(40 * 35);
    assertThat(connections(shop)).isLessThan(40 * 25);
  }

  private static int connections(Shop shop) {
    return shop.cluster.nodes().stream().mapToInt(node -> node.machine().connections()).sum();
  }

  @Test
  void aLargeSplitTakesMostOfTheLogsThatThereAre() {
    Shop shop = new Shop(24, 1);
    shop.ledger(24, MILLISECOND);
    Traffic sale = shop.merchant(HOT).at(100);
    shop.run(4);
    sale.at(2_500);
    shop.run(1);
    shop.close();

    assertThat(shop.lanesOf(HOT).stream().map(LaneInfo::log).distinct()).hasSizeGreaterThan(17);
  }

  @Test
  void aLaneFarBelowItsLimitLeavesABrokerThatCannotKeepUp() {
    Shop shop = new Shop(9, 9);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, ProducerOptions.DEFAULT))
            .limit(200)
            .toList();
    shop.run(1);
    shop.cluster.nodes().forEach(node -> node.machine().narrow(100_000, 5 << 20));
    Traffic sale = shop.merchant(HOT).from(producers).ofBytes(200).ofOrdersAtOnce(100_000);
    sale.at(8_000);
    shop.run(8);
    shop.close();

    assertThat(shop.seals()).isNotEmpty().allMatch(seal -> seal.reason().contains("keeping up"));
    assertThat(sale.acknowledgements().longest()).isLessThan(5_000);
    assertThat(sale.acknowledgements().lastSecond().p99()).isLessThan(Shop.QUIET_MILLIS);
  }
}
