package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** In a large cluster a worker reports to only some nodes, and its group is none the worse. */
@Execution(ExecutionMode.CONCURRENT)
class SampledNodesTest {
  private static final int NODES = 60;
  private static final int WORKERS = 150;

  private final Shop shop = new Shop(NODES, NODES);
  private final Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);

  SampledNodesTest() {
    ledger.hire(WORKERS, MILLISECOND);
    shop.run(6);
  }

  @Test
  void aWorkerHasFewConnections() {
    Traffic traffic = shop.everyone().at(500);
    shop.run(2);
    int connections = ledger.workers.stream().mapToInt(it -> it.machine().connections()).sum();
    shop.close();

    assertThat(connections).isLessThan(20 * WORKERS);
    assertThat(traffic.deliveriesTo(ledger).longest()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void theChildrenOfASplitGetWorkersFromTheirOwnNodes() {
    Traffic mates = shop.matesOf("hot").at(100);
    Traffic sale = shop.merchant("hot").at(100);
    shop.run(1);
    shop.admin.split(shop.startingLaneOf("hot").id(), 8);
    shop.run(1);
    shop.close();

    assertThat(shop.openLanes()).hasSize(NODES + 7);
    assertThat(mates.deliveriesTo(ledger).longest()).isLessThan(QUIET_MILLIS);
    assertThat(sale.deliveriesTo(ledger).longest()).isLessThan(QUIET_MILLIS);
  }

  /** The first to resume are told that the group is small. */
  @Test
  void aGroupThatResumesDoesNotDialEveryNode() {
    ledger.workers.forEach(worker -> worker.setPaused(true));
    shop.run(5);
    ledger.workers.forEach(worker -> worker.setPaused(false));
    shop.run(1);

    assertThat(ledger.workers.stream().mapToInt(it -> it.machine().connections()).sum())
        .isLessThan(WORKERS * NODES / 2);
  }

  @Test
  void theLastWorkerFindsEveryLane() {
    Traffic traffic = shop.everyone().at(200);
    ledger.workers.stream().skip(1).forEach(SimWorker::crash);
    shop.run(10);
    shop.close();

    assertThat(traffic.deliveriesTo(ledger).longest()).isLessThan(6_000);
  }

  /** The last advice of those nodes was to keep its sample small. */
  @Test
  void theLastWorkerFindsEveryLaneThoughMostOfItsSampleIsLost() {
    SimWorker last =
        ledger.workers.stream()
            .filter(it -> 2 * expendableNodesOf(it).size() > nodesThatHear(it).size())
            .findFirst()
            .orElseThrow();

    expendableNodesOf(last).forEach(node -> node.machine().losePower());
    ledger.workers.stream().filter(it -> it != last).forEach(SimWorker::crash);
    shop.run(3);
    shop.everyone().burst(300);
    shop.run(7);

    assertThat(last.handled()).hasSize(300);
  }

  /** The checker fails the run if a sub-key is in two calls at once. */
  @Test
  void aLongCallKeepsItsSliceWhileEveryReplicaOfItsLogIsReplaced() {
    LaneInfo lane = shop.startingLanes.getLast();
    List<Integer> replicas = replicasOf(lane);
    beginLongCall(lane);
    drain(replicas);
    shop.run(20);

    assertThat(replicasOf(lane)).doesNotContainAnyElementsOf(replicas);
    shop.close();
    assertThat(ledger.group.redeliveries()).isZero();
  }

  @Test
  void aSoughtGroupWaitsForACallThatOnlyANewLeaderHearsOf() {
    LaneInfo lane = shop.startingLanes.getLast();
    SimWorker caller = beginLongCall(lane);
    seek();
    shop.cluster.leaderOf(lane.log()).machine().losePower();

    assertThatAllWaitFor(caller);
  }

  /** A dropped group gets no leases, so none names the new replicas. */
  @Test
  void aSoughtGroupWaitsForACallWhoseWorkerMustAskWhoLeads() {
    LaneInfo lane = shop.startingLanes.getLast();
    SimWorker caller = beginLongCall(lane);
    List<Integer> told = nodesThatHear(caller);
    assertThat(told).containsAll(replicasOf(lane));
    seek();
    drain(told);

    assertThatAllWaitFor(caller);
    assertThat(replicasOf(lane)).doesNotContainAnyElementsOf(told);
  }

  /** The rest of the leader's wait is needed for asking who leads, and for two handshakes. */
  @Test
  void newsDoesNotPutOffTheTunnelToANewLeader() {
    LaneInfo lane = shop.startingLanes.getLast();
    SimWorker caller = beginLongCall(lane);
    List<Integer> told = nodesThatHear(caller);
    List<SimNode> cutOff =
        shop.cluster.nodes().stream().filter(node -> !told.contains(node.id())).toList();
    cutOff.forEach(node -> shop.cluster.world().network().cut(caller.machine(), node.machine()));

    seek();
    drain(told);
    shop.cluster.await(
        "a node that is cut off leads", () -> cutOff.stream().anyMatch(it -> it.leads(lane.log())));
    int leader = shop.cluster.leaderOf(lane.log()).id();
    shop.cluster.world().runFor(600 * MILLISECOND);
    caller.setPaused(false); // It sends every node a status, as it does for any news.
    shop.cluster.world().runFor(700 * MILLISECOND);

    assertThat(nodesThatHear(caller)).contains(leader);
  }

  @Test
  void aLongCallKeepsItsSliceThoughAnIdleLinkToTheNextLeaderHasJustBeenCut() {
    LaneInfo lane = shop.startingLanes.getLast();
    SimWorker caller = beginLongCall(lane);
    SimNode leader = shop.cluster.leaderOf(lane.log());
    List<Integer> replicas = replicasOf(lane);

    shop.cluster.nodes().stream()
        .filter(node -> node != leader && replicas.contains(node.id()))
        .forEach(node -> shop.cluster.world().network().cut(caller.machine(), node.machine()));
    leader.stop();
    shop.run(6);

    assertThat(ledger.group.redeliveries()).isZero();
  }

  @Test
  void aSaleIsSplitAmongWorkersThatItsLeaderNeverHeardOf() {
    Traffic others = shop.everyone().at(300);
    Traffic sale = shop.merchant("hot").ofOrdersAtOnce(100_000).at(25);
    sale.rampTo(8_000, 2);
    shop.run(2);
    assertThat(shop.lanesOf("hot")).hasSizeGreaterThan(8);
    shop.close();

    assertThat(sale.deliveriesTo(ledger).longest()).isLessThan(1_000);
    assertThat(others.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void newLeadersKeepTheirWorkersWhenManyNodesAreLost() {
    List<SimNode> lost = thoseThatShareNoLog(shop.cluster.nodes());
    assertThat(lost).hasSizeGreaterThan(NODES / 6);
    Traffic traffic = shop.everyone().at(300);
    lost.forEach(node -> node.machine().losePower());
    shop.run(4);
    traffic.stop();
    ledger.awaitCaughtUp();

    assertThat(traffic.deliveriesTo(ledger).longest()).as("no lease ran out").isLessThan(2_000);
    assertThat(ledger.group.redeliveries()).isZero();
  }

  @Test
  void aNodeThatJoinsIsSampled() {
    SimNode added = shop.cluster.addNode();
    shop.cluster.await("it has joined", added::isReady);
    shop.run(2);

    assertThat(added.broker().report().workers()).hasSizeBetween(16, WORKERS / 2);
  }

  private List<SimNode> thoseThatShareNoLog(List<SimNode> candidates) {
    List<SimNode> nodes = new ArrayList<>();
    Set<Integer> taken = new HashSet<>();
    List<LogInfo> all = shop.admin.view().logs();
    for (SimNode node : candidates) {
      List<Integer> logs =
          all.stream()
              .filter(log -> log.voters().stream().anyMatch(it -> it.node() == node.id()))
              .map(LogInfo::id)
              .toList();
      if (Collections.disjoint(taken, logs)) {
        taken.addAll(logs);
        nodes.add(node);
      }
    }
    return nodes;
  }

  private List<Integer> nodesThatHear(SimWorker worker) {
    String name = worker.machine().toString();
    return shop.cluster.nodes().stream()
        .filter(
            node ->
                node.broker().report().workers().stream().anyMatch(it -> it.name().equals(name)))
        .map(SimNode::id)
        .toList();
  }

  private List<SimNode> expendableNodesOf(SimWorker worker) {
    List<Integer> told = nodesThatHear(worker);
    return thoseThatShareNoLog(
        shop.cluster.nodes().stream().filter(node -> told.contains(node.id())).toList());
  }

  private void seek() {
    ledger.group.forget();
    shop.admin.call(
        new Operation.SeekGroup(Shop.TOPIC, "ledger", GroupSettings.BEGINNING), Result.Done.class);
  }

  private void drain(List<Integer> nodes) {
    nodes.forEach(node -> shop.admin.call(new Operation.DrainNode(node, true), Result.Done.class));
  }

  private void assertThatAllWaitFor(SimWorker caller) {
    shop.everyone().burst(100);
    shop.run(20);

    assertThat(ledger.workers)
        .filteredOn(it -> it != caller)
        .allMatch(it -> it.handled().isEmpty());
    shop.run(10);
    assertThat(ledger.group.hasCaughtUp()).isTrue();
  }

  private SimWorker beginLongCall(LaneInfo lane) {
    ledger.workers.forEach(worker -> worker.delaying(_ -> 25 * SECOND));
    shop.producers.getFirst().send(Shop.keysIn(lane.range(), 1).getFirst(), "order");
    shop.run(1);
    ledger.workers.forEach(worker -> worker.delaying(_ -> 0));
    return ledger.readerOf(lane);
  }

  private List<Integer> replicasOf(LaneInfo lane) {
    return shop.admin.view().logs().stream()
        .filter(log -> log.id() == lane.log())
        .flatMap(log -> log.voters().stream())
        .map(ReplicaId::node)
        .toList();
  }
}
