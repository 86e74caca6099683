package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.access.Rules;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The leader of a split key's first lane is alive but unwell for 15 s. Producers are connected to
 * all nine nodes, or to one or two that relay.
 */
@Execution(ExecutionMode.CONCURRENT)
class GrayFailuresTest {
  private static final String HOT = "brightmarrow";
  private static final int FAULT_SECONDS = 15;
  private static final double WRITE_MILLIS = 3_000;
  private static final double DELIVERY_MILLIS = 5_000;

  private final Shop shop = Shop.byHand(9, 18);
  private final Crew ledger = shop.ledger(6, 30_000);
  private List<Traffic> traffics;
  private SimNode leader;
  private int log;

  @ParameterizedTest
  @ValueSource(ints = {32, 2})
  void itIsStoppedFor40MillisecondsOfEvery100(int connections) {
    start(connections);
    for (int i = 0; i < 10 * FAULT_SECONDS; i++) {
      leader.machine().pause();
      shop.world.runFor(40 * MILLISECOND);
      leader.machine().resume();
      shop.world.runFor(60 * MILLISECOND);
    }
    assertBrief(WRITE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 2, 1})
  void noClientReachesIt(int connections) {
    start(connections);
    cutLeaderFrom(shop.cluster.clients());
    healLater();
    assertBrief(WRITE_MILLIS);

    long tunnels = shop.marks("relay.tunnel_opened");
    shop.run(20);
    assertThat(tunnels).isPositive().isEqualTo(shop.marks("relay.tunnel_opened"));
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 2})
  void itIsCutOffFromHalfOfTheOtherNodes(int connections) {
    start(connections);
    List<SimNode> others = new ArrayList<>(shop.cluster.nodes());
    others.remove(leader);
    Collections.shuffle(others, shop.world.dice());
    cutLeaderFrom(others.stream().limit(4).map(SimNode::machine).toList());
    healLater();
    assertBrief(WRITE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 2})
  void itRestartsWithItsClock25HoursAhead(int connections) {
    start(connections);
    for (long skewMillis : new long[] {25 * 3_600_000, 0}) {
      leader.machine().kill();
      leader.machine().skewWallClock(skewMillis);
      leader.start();
      shop.run(FAULT_SECONDS);
    }
    assertBrief(WRITE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1})
  void onlyItsFollowersAndClientsReachIt(int connections) {
    start(connections);
    cutLeaderFrom(nodesOutsideItsLog());
    healLater();
    assertBrief(WRITE_MILLIS);
  }

  /** Two faults at once, so the bound is promise 5's. */
  @ParameterizedTest
  @ValueSource(ints = {32, 2})
  void onlyItsFollowersReachIt(int connections) {
    start(connections);
    cutLeaderFrom(nodesOutsideItsLog());
    cutLeaderFrom(shop.cluster.clients());
    healLater();
    assertBrief(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 2, 1})
  void itsRulesNameNoClient(int connections) {
    start(connections);
    shop.cluster.nodes().forEach(node -> node.machine().certify(Identities.ofNode(node.id())));
    leader.broker().enforce(Rules.parse(List.of("allow other produce *")), 1_000);
    shop.cluster.clients().forEach(it -> shop.world.network().reset(it, leader.machine()));
    shop.run(FAULT_SECONDS);
    leader.broker().enforce(null, 1_000);
    assertBrief(WRITE_MILLIS);
  }

  private void start(int connections) {
    ProducerOptions options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, options)).limit(20).toList();
    traffics =
        List.of(
            shop.merchant(HOT).from(producers).at(300), shop.everyone().from(producers).at(300));
    shop.run(1);
    shop.admin.split(shop.startingLaneOf(HOT).id(), 4);
    shop.run(2);
    log = shop.lanesOf(HOT).getFirst().log();
    leader = shop.cluster.leaderOf(log);
    shop.world.network().backOff();
  }

  private List<Machine> nodesOutsideItsLog() {
    List<Integer> replicas =
        leader.broker().view().log(log).orElseThrow().voters().stream()
            .map(ReplicaId::node)
            .toList();
    return shop.cluster.nodes().stream()
        .filter(node -> !replicas.contains(node.id()))
        .map(SimNode::machine)
        .toList();
  }

  private void cutLeaderFrom(List<Machine> machines) {
    shop.world.network().partition(List.of(leader.machine()), machines);
  }

  private void healLater() {
    shop.world.runFor(FAULT_SECONDS * SECOND);
    shop.world.network().heal();
    shop.run(5);
  }

  private void assertBrief(double writeMillis) {
    shop.close();
    for (Traffic traffic : traffics) {
      assertThat(traffic.acknowledgements().longest()).as("writes").isLessThan(writeMillis);
      assertThat(traffic.deliveriesTo(ledger).longest())
          .as("deliveries")
          .isLessThan(DELIVERY_MILLIS);
    }
  }
}
